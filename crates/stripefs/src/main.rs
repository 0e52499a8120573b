//! The `stripefs` program: nodes and administrator commands.

mod commands;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    commands::run_program()
}
