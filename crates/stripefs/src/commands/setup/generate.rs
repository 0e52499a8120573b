//! `stripefs generate`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Command, Subcommand};
use clap_complete::Shell;
use stripefs_terminal::output::print_line;

use crate::commands::nodes::{mount_helper, unmount_helper};

#[derive(Subcommand)]
pub enum GenerateCommand {
    /// Print the completions for a shell
    #[command(after_help = "Example:\n  stripefs generate completions bash")]
    Completions {
        /// The shell
        shell: Shell,
    },
    /// Write a man page for each command
    #[command(after_help = "Example:\n  stripefs generate man /usr/local/share/man/man1")]
    Man {
        /// Receives the pages: those of the mount helpers in section 8, and the others in section 1
        #[arg(value_name = "OUTPUT_DIR")]
        output_directory: PathBuf,
    },
}

/// Returns the man page of `command`. Its examples keep their line breaks.
fn render_page(command: &Command, section: &str) -> Result<(String, Vec<u8>)> {
    let examples = command.get_after_help().map(ToString::to_string);
    let source = concat!("stripefs ", env!("CARGO_PKG_VERSION"));
    let page = clap_mangen::Man::new(command.clone().after_help(None)).section(section).source(source);
    let mut text = Vec::new();
    page.render(&mut text)?;
    if let Some(examples) = examples {
        let mut roff = clap_mangen::roff::Roff::new();
        roff.control("SH", ["EXAMPLES"]).control("nf", []);
        for line in examples.lines().skip(1) {
            roff.text([clap_mangen::roff::roman(line.trim())]);
        }
        roff.control("fi", []).to_writer(&mut text)?;
    }
    Ok((page.get_filename(), text))
}

impl GenerateCommand {
    pub fn run_command(self, mut program: Command) -> Result<()> {
        match self {
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut program, "stripefs", &mut script);
                print_line(String::from_utf8(script)?.trim_end())
            }
            Self::Man { output_directory } => {
                std::fs::create_dir_all(&output_directory)
                    .with_context(|| format!("cannot create {output_directory:?}"))?;
                program = program.disable_help_subcommand(true);
                program.build();
                let mut pages = vec![
                    render_page(&mount_helper::build_command(), "8")?,
                    render_page(&unmount_helper::build_command(), "8")?,
                ];
                let mut commands = vec![&program];
                while let Some(command) = commands.pop() {
                    commands.extend(command.get_subcommands().filter(|command| !command.is_hide_set()));
                    pages.push(render_page(command, "1")?);
                }
                pages.into_iter().try_for_each(|(name, text)| {
                    let path = output_directory.join(name);
                    std::fs::write(&path, text).with_context(|| format!("cannot write {path:?}"))
                })
            }
        }
    }
}
