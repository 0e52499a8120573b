# shellcheck shell=bash disable=SC2154
# File system test programs and everyday tools. `run` sources this file and defines the variables.

# Prints the attributes and the content of each file under $1.
describe_tree() (
    cd "$1" || exit
    find . -type d -printf '%p %m %U %G %T@\n' -o -printf '%p %y %m %U %G %s %n %T@ %l\n' | LC_ALL=C sort
    find . -type f -print0 | LC_ALL=C sort -z | xargs -0 sha256sum
    find . -type f -print0 | LC_ALL=C sort -z | xargs -0 getfattr --dump --
)

# Creates a source tree with every kind of entry, and a Git repository of its regular files.
create_source_tree() {
    mkdir "$1"
    cp -r "$repository/$(select_value crates/layout crates)" "$1"
    git init --quiet --template= --bare "$1.git"
    git --git-dir="$1.git" --work-tree="$1" add --all
    git --git-dir="$1.git" --work-tree="$1" -c user.name=test -c user.email=test@example.invalid commit --quiet -m Import
    cp -r "$1" "$1.checkout"
    seq 500000 >"$1/large"
    ln "$1/large" "$1/hard link"
    ln -s ../missing "$1/dangling"
    mkfifo "$1/fifo"
    echo text >"$1/"$'not-utf8-\xff\xfe'
    echo end | dd of="$1/sparse" bs=1M seek=9 status=none
    install -m 6750 -o 1234 -g 4321 /bin/true "$1/program"
    install -d -m 1777 "$1/sticky"
    touch -d '1969-12-31 23:59:58.123456789 UTC' "$1/empty"
}

# Each tool copies the tree in through one mount, and back out through another.
run_round_trip() {
    local source=$work/source other=${directories[1]} output name
    [[ -d $source ]] || create_source_tree "$source"
    output=$(mktemp -d -p "$work")
    mkdir tar "$output/tar"
    tar --format=posix --sparse -cf archive.tar -C "$source" .
    tar -xpf "$other/archive.tar" -C tar
    tar --format=posix --sparse -c -C "$other/tar" . | tar -xp -C "$output/tar"
    rsync -aHS --modify-window=-1 "$source/" rsync
    rsync -aHS --modify-window=-1 "$other/rsync/" "$output/rsync"
    cp -a "$source" cp
    cp -a "$other/cp" "$output/cp"
    for name in tar rsync cp; do
        diff <(describe_tree "$source") <(describe_tree "${directories[2]}/$name")
        diff <(describe_tree "$source") <(describe_tree "$output/$name")
    done
    "$other/cp/program"
    git clone --quiet --template= "file://$source.git" git
    git -C "$other/git" fsck --full --strict
    git -C "$other/git" gc --quiet
    git clone --quiet "$other/git" "$output/git"
    diff --recursive --exclude=.git "$source.checkout" "${directories[2]}/git"
    diff --recursive --exclude=.git "$source.checkout" "$output/git"
}

# Each job writes one region of a shared file through one mount. Then another mount verifies it.
run_fio() {
    local size engine index region options jobs verify_jobs
    size=$(select_value 4 128)
    for engine in sync libaio io_uring mmap; do
        jobs=() verify_jobs=()
        for index in "${!directories[@]}"; do
            region=(--filename="$engine" --offset=$((index * size))M)
            # fio 3.33 maps every job at the start of the file, on any file system.
            [[ $engine != mmap ]] || region=(--filename="$engine-$index")
            truncate -s $((${#directories[@]} * size))M "${region[0]#*=}"
            jobs+=(--name="job$index" --directory="${directories[index]}" "${region[@]}")
            verify_jobs+=(--name="job$index" --directory="${directories[index - 1]}" "${region[@]}")
        done
        options=(--ioengine="$engine" --size="${size}M" --rw=randwrite --bsrange=4k-256k --iodepth=8 --fallocate=none
            --verify=crc32c --verify_fatal=1 --verify_state_save=0 --group_reporting)
        fio "${options[@]}" "${jobs[@]}"
        fio "${options[@]}" --verify_only "${verify_jobs[@]}"
    done
}

# The seeds run in parallel, spread over the mounts.
run_fsx() {
    local seed_count operation_count seed pids=() pid
    seed_count=$(select_value 3 40)
    operation_count=$(select_value 700 25000)
    for ((seed = 1; seed <= seed_count; seed++)); do
        "$work/bin/fsx" -f "$work/fsx.toml" -N "$operation_count" -S $seed -P "$work" \
            "${directories[seed % ${#directories[@]}]}/fsx-$seed" &
        pids+=($!)
    done
    for pid in "${pids[@]}"; do wait "$pid"; done
}

check_pjdfstest() {
    mkdir "$cluster/mnt/0/p" "$work/secondary"
    start_migrator /p
    pjdfstest -c "$suite/pjdfstest.toml" -p "$cluster/mnt/0/p" -s "$work/secondary" | tee "$work/pjdfstest"
    grep -E '^Summary: 0 failed' "$work/pjdfstest" >"$work/summary"
}

# Creates the entries through all mounts, lists them through one, and removes them through another.
check_large_directory() {
    local entry_count index pids=() pid
    entry_count=$(select_value 3000 1000000)
    mkdir "$cluster/mnt/0/large"
    for ((index = 0; index < MOUNT_COUNT; index++)); do
        seq $((index + 1)) "$MOUNT_COUNT" "$entry_count" |
            env --chdir="$cluster/mnt/$index/large" xargs -P 32 -n 100 tee &
        pids+=($!)
    done
    for pid in "${pids[@]}"; do wait "$pid"; done
    diff <(seq "$entry_count") <(find "$cluster/mnt/1/large" -mindepth 1 -printf '%f\n' | sort -n)
    for ((index = 0; index < MOUNT_COUNT; index++)); do
        seq $((index + 1)) "$MOUNT_COUNT" "$entry_count" | env --chdir="$cluster/mnt/$index/large" xargs -P 32 -n 100 rm &
        pids[index]=$!
    done
    for pid in "${pids[@]}"; do wait "$pid"; done
    rmdir "$cluster/mnt/2/large"
    echo "$entry_count entries" >"$work/summary"
}
