# shellcheck shell=bash
# Installs the tools that `run` and `run-long` need, and runs their steps, which are shell functions.

install_packages() {
    export DEBIAN_FRONTEND=noninteractive
    apt-get -o DPkg::Lock::Timeout=600 update
    apt-get -o DPkg::Lock::Timeout=600 install -y --no-install-recommends "$@"
}

missing_packages=()
command -v cc >/dev/null || missing_packages+=(build-essential)
command -v fusermount3 >/dev/null || missing_packages+=(fuse3)
command -v chromium >/dev/null || missing_packages+=(chromium)
command -v lintian >/dev/null || missing_packages+=(lintian)
command -v dpkg-shlibdeps >/dev/null || missing_packages+=(dpkg-dev)
command -v systemd-analyze >/dev/null || missing_packages+=(systemd)
command -v jq >/dev/null || missing_packages+=(jq)
command -v mkfs.xfs >/dev/null || missing_packages+=(xfsprogs)
command -v npm >/dev/null || missing_packages+=(npm)
command -v promtool >/dev/null || missing_packages+=(prometheus)
command -v shellcheck >/dev/null || missing_packages+=(shellcheck)
command -v ip >/dev/null || missing_packages+=(iproute2)
command -v nft >/dev/null || missing_packages+=(nftables)
command -v mkfs.ext4 >/dev/null || missing_packages+=(e2fsprogs)
command -v pkg-config >/dev/null || missing_packages+=(pkg-config)
[[ -e /usr/include/fuse3 ]] || missing_packages+=(libfuse3-dev)
[[ -e /usr/include/libaio.h ]] || missing_packages+=(libaio-dev)
[[ -e /usr/include/liburing.h ]] || missing_packages+=(liburing-dev)
python3 -c 'import ensurepip' 2>/dev/null || missing_packages+=(python3-venv)
if ((${#missing_packages[@]})); then install_packages "${missing_packages[@]}"; fi

# Each crate is built once, so incremental state would only cost time and disk space.
export CARGO_INCREMENTAL=0
target_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")
mkdir -p "$target_directory/ci"
step_timeout_seconds=1500
declare -A step_pids=() step_deadlines=()
failed_steps=()
trap 'kill -TERM -- "${step_pids[@]/#/-}" 2>/dev/null || true' EXIT
trap 'exit 130' INT TERM

# Reads no command line, because that blocks on a process whose address space is locked.
print_blocked_threads() {
    local thread
    for thread in /proc/[0-9]*/task/*; do
        if grep -qs '^State:.D' "$thread/status" || grep -qs request_wait_answer "$thread/stack"; then
            echo "$thread"
            cat "$thread/comm" "$thread/stack" || true
        fi
    done
}

# Lets the calling step use only the CPU time that no other step needs.
lower_priority() { chrt --idle --pid 0 "$BASHPID"; }

start_steps() {
    local step
    for step; do
        # Job control gives the step a process group of its own.
        set -m
        (time "$step") </dev/null &>"$target_directory/ci/$step.log" &
        set +m
        step_pids[$step]=$!
        step_deadlines[$step]=$((SECONDS + step_timeout_seconds))
    done
}

# Waits for the named steps, prints each one's output, and records those that have failed or timed out.
finish_steps() {
    local step
    for step; do
        while [[ -e /proc/${step_pids[$step]} ]] && ((SECONDS < step_deadlines[$step])); do sleep 1; done
        if [[ -e /proc/${step_pids[$step]} ]]; then
            echo "$step has timed out; blocked threads:"
            print_blocked_threads
            kill -KILL -- "-${step_pids[$step]}"
        fi
        wait "${step_pids[$step]}" || failed_steps+=("$step")
        unset "step_pids[$step]"
        echo "== $step, after $SECONDS s"
        cat "$target_directory/ci/$step.log"
    done
}

run_steps() {
    start_steps "$@"
    finish_steps "$@"
}

exit_if_failed() {
    if ((${#failed_steps[@]})); then
        echo "failed steps: ${failed_steps[*]}" >&2
        exit 1
    fi
}

build_previous_release() { tests/upgrade/build-previous-release; }
