"""One user's restores with a rate limit take all slots of an import's fill.

Steps: while migrations are paused, import the files of two users. One runs `restore -W 1K` for 300 files. Resume the migrations.
Expected: the other user's 100 small files are filled within 60 s. --control passes no rate limit.
"""

from clients_support import USER_ID, poll_condition
from fault_cluster import run_program
from mount_support import IS_CONTROL, run_test
from user_support import OTHER_USER_ID, run_script, start_shared_cluster

OTHER_FILE_COUNT, OTHER_PATH = 100, "other/a/b/c/d"


def check_fill(cluster):
    start_shared_cluster(cluster)
    source, destination = f"{cluster.directory}.source", f"{cluster.mounts[0]}/project"
    run_program("install", "-d", "-m", "1777", source)
    run_script(USER_ID, source, "mkdir user; for index in {1..300}; do head -c 1M /dev/urandom >user/$index; done").check_returncode()
    script = f"mkdir -p {OTHER_PATH}; for index in $(seq {OTHER_FILE_COUNT}); do echo x >{OTHER_PATH}/$index; done"
    run_script(OTHER_USER_ID, source, script).check_returncode()
    cluster.run_checked("migration", "pause", "--all")
    cluster.run_checked("import", "--detach", source, destination)
    run_script(USER_ID, destination, f"$STRIPEFS restore --detach {'' if IS_CONTROL else '-W 1K'} user")
    cluster.run_checked("migration", "resume", "--all")

    def count_filled_files():
        return cluster.run_checked("archive-state", f"{destination}/other").count(": online")

    is_filled = poll_condition(lambda: count_filled_files() == OTHER_FILE_COUNT, 60)
    return is_filled, f"the other user's filled files: expected: {OTHER_FILE_COUNT}; actual: {count_filled_files()}"


run_test(check_fill)
