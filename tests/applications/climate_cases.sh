# shellcheck shell=bash disable=SC2154
# The programs of climate modelling. `run` sources this file and defines the variables.

# shellcheck disable=SC2034
readonly COMPARED_CASES=(ompio romio hdf5 pnetcdf fortran netcdf_tools heat_model)
readonly RANK_COUNT=6
step_count=$(select_value 3 40)

build_programs() {
    local flags=(-O2 -Wall -Wextra -Werror) hdf5_flags
    read -ra hdf5_flags <<<"$(pkg-config --cflags --libs hdf5-openmpi)"
    mkdir "$work/bin"
    mpicc "${flags[@]}" -o "$work/bin/mpi_io" "$suite/programs/mpi_io.c"
    mpicc "${flags[@]}" -o "$work/bin/hdf5" "$suite/programs/hdf5.c" "${hdf5_flags[@]}"
    mpicc "${flags[@]}" -o "$work/bin/pnetcdf" "$suite/programs/pnetcdf.c" -lpnetcdf
    mpicc "${flags[@]}" -o "$work/bin/heat_model" "$repository/examples/heat_model/heat_model.c"
    gfortran "${flags[@]}" -o "$work/bin/records" "$suite/programs/records.f90"
}

# Usage: run_mpi IO_COMPONENT RANK_COUNT PROGRAM ARGUMENT...
# Rank N works in directories[N % count]. MPI uses only shared memory and the loopback interface.
run_mpi() {
    local component=$1 rank_count=$2 program=$3 rank contexts=()
    shift 3
    for ((rank = 0; rank < rank_count; rank++)); do
        contexts+=(: -np 1 --wdir "${directories[rank % ${#directories[@]}]}" "$work/bin/$program" "$@")
    done
    timeout 3000 mpirun --allow-run-as-root --oversubscribe --bind-to none --mca plm isolated --mca pml ob1 \
        --mca btl self,vader --mca btl_vader_single_copy_mechanism none --mca oob_tcp_if_include lo \
        --mca mpi_yield_when_idle 1 --mca io "$component" "${contexts[@]:1}" </dev/null
}

run_ompio() {
    run_mpi ompio $RANK_COUNT mpi_io collective "$step_count"
    run_mpi ompio $RANK_COUNT mpi_io independent "$step_count"
}

run_romio() {
    run_mpi romio321 $RANK_COUNT mpi_io collective "$step_count"
    run_mpi romio321 $RANK_COUNT mpi_io independent "$step_count"
}

# Runs the program $1 in each combination of I/O component and transfer mode.
run_all_transfer_modes() {
    local component transfer
    for component in ompio romio321; do
        for transfer in collective independent; do
            run_mpi $component $RANK_COUNT "$1" $transfer "$step_count" "$component-$transfer.$2"
        done
    done
}

run_hdf5() {
    run_all_transfer_modes hdf5 h5
    h5dump -d temperature -b LE -o temperature.bin "${directories[-1]}/ompio-independent.h5"
}

run_pnetcdf() {
    run_all_transfer_modes pnetcdf nc
}

run_fortran() {
    local rank pids=() pid
    for ((rank = 0; rank < RANK_COUNT; rank++)); do
        env --chdir="${directories[rank % ${#directories[@]}]}" "$work/bin/records" $rank $RANK_COUNT "$step_count" &
        pids+=($!)
    done
    for pid in "${pids[@]}"; do wait "$pid"; done
}

# Each tool reads, through another mount, what the previous one wrote.
run_netcdf_tools() {
    local other=${directories[-1]} file
    run_mpi ompio $RANK_COUNT pnetcdf collective "$step_count" input.nc
    env --chdir="$other" nccopy -k nc4 -d 1 input.nc compressed.nc
    nccopy -k classic compressed.nc classic.nc
    env --chdir="$other" ncks --history -d y,10,150 classic.nc subset.nc
    ncks --history -4 -L 1 -d x,0,,2 subset.nc strided.nc
    env --chdir="$other" cdo -s --no_history timmean classic.nc mean.nc
    cdo -s --no_history -f nc4 sub compressed.nc mean.nc anomaly.nc
    # A netCDF-4 file holds the time of its creation, so its dump is compared instead.
    for file in compressed strided anomaly; do
        ncdump -p 9,17 "$other/$file.nc" >"$file.cdl"
        rm "$file.nc"
    done
}

# The restarted run uses another rank count and the other I/O component.
run_heat_model() {
    local last_step=$((step_count * 20))
    run_mpi ompio $RANK_COUNT heat_model continuous $last_step
    run_mpi ompio $RANK_COUNT heat_model restarted $((last_step / 2))
    if cmp --silent continuous.checkpoint restarted.checkpoint; then exit_with_error "the model does not evolve"; fi
    run_mpi romio321 4 heat_model restarted $last_step | grep "restarting at step $((last_step / 2))"
    cmp continuous.checkpoint "${directories[-1]}/restarted.checkpoint"
    cmp continuous.history "${directories[-1]}/restarted.history"
}
