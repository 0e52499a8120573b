//! Selects the binary that a local cluster's nodes run.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};

const BINARY_VARIABLE: &str = "STRIPEFS_BINARY";

/// How a [`crate::LocalCluster`] starts its nodes.
#[derive(Clone, Debug)]
pub struct Launcher {
    /// The `stripefs` binary.
    pub executable: PathBuf,
    /// Nodes get SIGTERM when the process that started them exits, however it does.
    pub stops_with_parent: bool,
}

impl Launcher {
    /// Starts the current binary, as nodes that outlive this process.
    pub fn for_daemons() -> Result<Self> {
        Ok(Self { executable: std::env::current_exe()?, stops_with_parent: false })
    }

    /// Starts `$STRIPEFS_BINARY`, or else the `stripefs` of the current binary's or example's build, as nodes that
    /// stop with this process.
    pub fn for_tools() -> Result<Self> {
        let executable = match std::env::var_os(BINARY_VARIABLE) {
            Some(path) => {
                fs::canonicalize(&path).with_context(|| format!("{BINARY_VARIABLE} is {path:?}"))?
            }
            None => find_built_binary(&std::env::current_exe()?)
                .with_context(|| format!("build the package `stripefs`, or set {BINARY_VARIABLE}"))?,
        };
        Ok(Self { executable, stops_with_parent: true })
    }
}

/// Refuses an outdated binary, because Cargo does not rebuild it together with `tool`.
fn find_built_binary(tool: &Path) -> Result<PathBuf> {
    let mut candidates = tool.ancestors().skip(1).take(2).map(|directory| directory.join("stripefs"));
    let binary =
        candidates.find(|path| path.is_file()).with_context(|| format!("no stripefs is beside {tool:?}"))?;
    let get_time = |path: &Path| fs::metadata(path).and_then(|metadata| metadata.modified()).ok();
    // Cargo's dep-info file is a Makefile rule. A copied binary has none.
    let rule = fs::read_to_string(binary.with_extension("d")).unwrap_or_default();
    match rule.split_whitespace().skip(1).find(|source| get_time(source.as_ref()) > get_time(&binary)) {
        Some(source) => bail!("{binary:?} is older than {source:?}"),
        None => Ok(binary),
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn a_missing_or_outdated_binary_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let [tool, binary, source] =
            ["examples/tool", "stripefs", "main.rs"].map(|name| directory.path().join(name));
        assert!(find_built_binary(&tool).is_err());
        fs::write(&source, "").unwrap();
        let binary_file = fs::File::create(&binary).unwrap();
        fs::write(binary.with_extension("d"), format!("stripefs: {}\n", source.display())).unwrap();
        assert_eq!(find_built_binary(&tool).unwrap(), binary);
        binary_file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert!(find_built_binary(&tool).unwrap_err().to_string().contains("is older than"));
    }
}
