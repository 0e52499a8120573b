//! What is known about the traced types.

use std::collections::BTreeMap;

#[derive(Clone, Default)]
pub(crate) struct Variant {
    /// The name and the fields.
    pub(crate) shape: String,
    /// Every variant of every enum within it has been traced.
    pub(crate) is_complete: bool,
}

pub(crate) enum Definition {
    Struct(String),
    Enum(Vec<Variant>),
}

/// The types that some roots contain. They must not be recursive.
#[derive(Default)]
pub struct Schema {
    pub(crate) roots: Vec<String>,
    /// By the displayed name, and then by the full name.
    pub(crate) definitions: BTreeMap<(String, &'static str), Definition>,
    /// The current trace has passed an enum that needs another one.
    pub(crate) is_incomplete: bool,
}

/// Turns `a::B<c::D>` into `B<D>`, so that moving a type changes no schema.
pub(crate) fn remove_module_paths(name: &str) -> String {
    let is_separator = |character: char| !character.is_alphanumeric() && character != '_';
    let mut parts: Vec<_> = name.split("::").collect();
    let last_part = parts.pop();
    let parts = parts.into_iter().map(|part| part.trim_end_matches(|character| !is_separator(character)));
    parts.chain(last_part).collect()
}
