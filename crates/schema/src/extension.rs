//! Checks that a schema only extends an earlier one.

/// A root, a struct, or an enum with its variants.
struct Item<'a> {
    heading: &'a str,
    variants: Vec<&'a str>,
}

fn parse_items(schema: &str) -> Vec<Item<'_>> {
    let mut items: Vec<Item> = Vec::new();
    for line in schema.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
        match (line.strip_prefix("    "), items.last_mut()) {
            (Some(variant), Some(item)) => item.variants.push(variant),
            _ => items.push(Item { heading: line, variants: Vec::new() }),
        }
    }
    items
}

/// Describes each item of `released` that `current` lacks or has changed. New items, and new variants at the end of an
/// enum, are the only changes with which both releases decode what the earlier one encodes.
pub(crate) fn list_incompatibilities(released: &str, current: &str) -> Vec<String> {
    let mut current_items = parse_items(current);
    let mut incompatibilities = Vec::new();
    for Item { heading, variants } in parse_items(released) {
        // Types of different modules may share a name, so each current item accounts for one released item.
        let extends = |item: &Item| item.heading == heading && item.variants.starts_with(&variants);
        if let Some(index) = current_items.iter().position(extends) {
            current_items.remove(index);
            continue;
        }
        let changed_variant = current_items
            .iter()
            .find(|item| item.heading == heading)
            .and_then(|item| variants.iter().find(|variant| !item.variants.contains(variant)));
        incompatibilities.push(match changed_variant {
            Some(variant) => format!("{heading}: the variant `{variant}` was changed, moved or removed"),
            None => format!("`{heading}` was changed or removed"),
        });
    }
    incompatibilities
}

#[cfg(test)]
mod tests {
    use super::*;

    const RELEASED: &str =
        "# A comment\n\nroot: Row\n\nenum Kind\n    0 A\n    1 B(u8)\nstruct Row { kind: Kind }\n";

    #[test]
    fn new_roots_types_and_last_variants_are_compatible() {
        let current = RELEASED.replace("    1 B(u8)\n", "    1 B(u8)\n    2 C(New)\nstruct New(u8)\n");
        assert_eq!(list_incompatibilities(RELEASED, &format!("table 9: New\n{current}")), [""; 0]);
    }

    #[test]
    fn every_other_change_is_reported() {
        for (old_text, new_text, expected) in [
            ("    1 B(u8)", "    1 C\n    2 B(u8)", "enum Kind: the variant `1 B(u8)`"),
            ("B(u8)", "B(u16)", "enum Kind: the variant `1 B(u8)`"),
            ("    1 B(u8)\n", "", "enum Kind: the variant `1 B(u8)`"),
            ("kind: Kind }", "kind: Kind, size: u64 }", "`struct Row { kind: Kind }`"),
            ("root: Row", "root: Kind", "`root: Row`"),
        ] {
            let incompatibilities = list_incompatibilities(RELEASED, &RELEASED.replace(old_text, new_text));
            assert!(
                matches!(&incompatibilities[..], [text] if text.starts_with(expected)),
                "{incompatibilities:?}"
            );
        }
    }

    #[test]
    fn an_unchanged_type_hides_no_change_of_another_with_its_name() {
        let released = "enum Kind\n    0 A\nenum Kind\n    0 A\n";
        assert_eq!(list_incompatibilities(released, "enum Kind\n    0 A\nenum Kind\n    0 B\n").len(), 1);
    }
}
