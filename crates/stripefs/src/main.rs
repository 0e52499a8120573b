//! The `stripefs` program: nodes and administrator commands.

mod allocator;
mod commands;

#[global_allocator]
static ALLOCATOR: allocator::PageAligningAllocator = allocator::PageAligningAllocator;

fn main() {
    commands::run_program()
}
