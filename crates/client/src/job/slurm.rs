//! Finds the Slurm job of a process.

use std::path::Path;

const JOB_VARIABLE_PREFIX: &[u8] = b"SLURM_JOB_ID=";

fn parse_job_id(text: &[u8]) -> Option<u32> {
    str::from_utf8(text).ok()?.parse().ok()
}

/// Slurm's cgroups are `.../slurmstepd.scope/job_ID/...` in version 2 and `/slurm/uid_UID/job_ID/...` in version 1.
fn find_job_in_cgroups(cgroups: &[u8]) -> Option<u32> {
    cgroups.split(|&byte| byte == b'\n').find_map(|line| {
        let is_slurm = |name: &&[u8]| name.windows(5).any(|window| window == b"slurm");
        let mut names = line.split(|&byte| byte == b'/').skip_while(|name| !is_slurm(name));
        names.find_map(|name| parse_job_id(name.strip_prefix(b"job_")?))
    })
}

fn find_job_in_environment(environment: &[u8]) -> Option<u32> {
    environment
        .split(|&byte| byte == 0)
        .find_map(|entry| parse_job_id(entry.strip_prefix(JOB_VARIABLE_PREFIX)?))
}

/// Returns the ID of the Slurm job of the process or thread whose `/proc` directory is `directory`.
///
/// Its cgroup, which a user cannot choose, takes precedence over its environment. Reading another process's
/// environment takes locks that the process holds during `execve` and page faults, so a thread that serves
/// that process's file system must not call this.
#[doc(hidden)]
pub fn find_slurm_job(directory: &Path) -> Option<u32> {
    let read_file = |name| std::fs::read(directory.join(name)).unwrap_or_default();
    find_job_in_cgroups(&read_file("cgroup")).or_else(|| find_job_in_environment(&read_file("environ")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_cgroup_versions_and_the_environment_name_the_job() {
        let cgroups: [(&[u8], _); 4] = [
            (b"0::/system.slice/slurmstepd.scope/job_4242/step_0/user/task_3\n", Some(4242)),
            (b"5:pids:/system.slice\n4:freezer:/slurm_node1/uid_1000/job_17/step_batch\n", Some(17)),
            (b"0::/user.slice/job_5/session.scope\n", None),
            (b"0::/system.slice/slurmstepd.scope/system\n", None),
        ];
        for (text, expected) in cgroups {
            assert_eq!(find_job_in_cgroups(text), expected);
        }
        assert_eq!(find_job_in_environment(b"A=SLURM_JOB_ID=1\0SLURM_JOB_ID=23\0\xff"), Some(23));
        assert_eq!(find_job_in_environment(b"SLURM_JOB_ID=<b>\x1b[2J\0"), None);
    }
}
