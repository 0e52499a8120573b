"""`credential revoke` expands an issued name that has a comma or a bracket and no session, and exits with 0.

Steps: issue and revoke two such names.
Expected: each revocation fails or ends the access. --control passes the names with `--name`.
"""

from mount_support import IS_CONTROL, Cluster, run_test


def check_revocation(cluster):
    cluster.start_cluster("--servers", 3)
    unrevoked_names = []
    for index, name in enumerate(["Smith, Alice", "ops[2]"]):
        holder = Cluster(f"{cluster.directory}-issued-{index}")
        cluster.run_checked("credential", "issue", "--role", "administrator", "--name", name, holder.directory)
        holder.run_checked("server", "list")
        status = cluster.run_command("credential", "revoke", *(["--name", name] if IS_CONTROL else [name])).returncode
        if status == 0 and holder.run_command("server", "list", timeout=20).returncode == 0:
            unrevoked_names.append(name)
    return not unrevoked_names, f"expected: no access after exit status 0; actual: {unrevoked_names}"


run_test(check_revocation)
