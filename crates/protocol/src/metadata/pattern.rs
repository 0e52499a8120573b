//! Shell patterns for file names. They depend on no locale, because every metadata replica must select the same files.

/// Why a pattern would select other names than in a shell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PatternError {
    #[error("an empty pattern matches no name")]
    Empty,
    #[error("a pattern with `/` matches no name, because only the last component of a path is compared")]
    Slash,
    #[error(
        "classes such as [[:digit:]] depend on the locale and are not supported; list the characters, as in [0-9]"
    )]
    Class,
    #[error("shells and `find` read `\\` within brackets differently; put `]` first and `-` last instead")]
    BackslashInBrackets,
}

/// A character, or a byte that is part of none.
type Element = u32;

const ASTERISK: Element = '*' as Element;
const QUESTION_MARK: Element = '?' as Element;
const BACKSLASH: Element = '\\' as Element;
const OPENING_BRACKET: Element = '[' as Element;
const CLOSING_BRACKET: Element = ']' as Element;
const HYPHEN: Element = '-' as Element;

fn decode_characters(text: &[u8]) -> Vec<Element> {
    let convert_byte = |&byte: &u8| Element::from(char::MAX) + Element::from(byte);
    let chunks = text.utf8_chunks();
    chunks
        .flat_map(|chunk| {
            chunk.valid().chars().map(Element::from).chain(chunk.invalid().iter().map(convert_byte))
        })
        .collect()
}

fn is_one_of(element: Element, characters: &str) -> bool {
    characters.chars().any(|character| Element::from(character) == element)
}

/// If `pattern` starts with a bracket expression, returns whether that is negated, its members, and the rest.
fn split_brackets(pattern: &[Element]) -> Option<(bool, &[Element], &[Element])> {
    let [OPENING_BRACKET, content @ ..] = pattern else { return None };
    let is_negated = is_one_of(*content.first()?, "!^");
    let content = &content[usize::from(is_negated)..];
    // A `]` in the first position is a member.
    let length = 1 + content.iter().skip(1).position(|&member| member == CLOSING_BRACKET)?;
    Some((is_negated, &content[..length], &content[length + 1..]))
}

/// Returns whether `element` matches the first element of `pattern`, which is no `*`, and the elements after it.
fn match_element(pattern: &[Element], element: Element) -> Option<(bool, &[Element])> {
    if let Some((is_negated, mut members, rest)) = split_brackets(pattern) {
        let mut is_member = false;
        while let [first, HYPHEN, last, others @ ..] | [first @ last, others @ ..] = members {
            (is_member, members) = (is_member || (*first..=*last).contains(&element), others);
        }
        return Some((is_member != is_negated, rest));
    }
    match pattern {
        [QUESTION_MARK, rest @ ..] => Some((true, rest)),
        [BACKSLASH, literal, rest @ ..] | [literal, rest @ ..] => Some((*literal == element, rest)),
        [] => None,
    }
}

fn match_elements(mut pattern: &[Element], mut name: &[Element]) -> bool {
    // What follows the last `*`, and the part of the name that it has not taken.
    let mut fallback = None;
    while let Some((&element, name_rest)) = name.split_first() {
        if let [ASTERISK, rest @ ..] = pattern {
            (pattern, fallback) = (rest, Some((rest, name)));
        } else if let Some((true, rest)) = match_element(pattern, element) {
            (pattern, name) = (rest, name_rest);
        } else if let Some((rest, [_, untaken @ ..])) = fallback {
            (pattern, name, fallback) = (rest, untaken, Some((rest, untaken)));
        } else {
            return false;
        }
    }
    pattern.iter().all(|&element| element == ASTERISK)
}

/// Returns whether `name` matches a shell pattern with `*`, `?`, `[...]` and `\`, by characters of UTF-8.
pub fn matches_pattern(pattern: &[u8], name: &[u8]) -> bool {
    match_elements(&decode_characters(pattern), &decode_characters(name))
}

/// Like [`matches_pattern`], but byte by byte, as the commands of cluster version 5 compare.
pub fn matches_pattern_bytes(pattern: &[u8], name: &[u8]) -> bool {
    let [pattern, name] = [pattern, name].map(|text| Vec::from_iter(text.iter().copied().map(Element::from)));
    match_elements(&pattern, &name)
}

pub fn check_pattern(pattern: &[u8]) -> Result<(), PatternError> {
    if pattern.is_empty() {
        return Err(PatternError::Empty);
    } else if pattern.contains(&b'/') {
        return Err(PatternError::Slash);
    }
    let elements = decode_characters(pattern);
    let mut remaining = &elements[..];
    while let Some((_, rest)) = match_element(remaining, 0) {
        if let Some((_, members, _)) = split_brackets(remaining) {
            if members.windows(2).any(|pair| pair[0] == OPENING_BRACKET && is_one_of(pair[1], ":=.")) {
                return Err(PatternError::Class);
            } else if members.contains(&BACKSLASH) {
                return Err(PatternError::BackslashInBrackets);
            }
        }
        remaining = rest;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_match_as_in_a_shell() {
        for (pattern, matching, other) in [
            ("*.nc", ".a.nc.nc", "a.nc4"),
            ("a*b*c", "abxbc", "abxb"),
            ("?*", "x", ""),
            ("r[0-9x]", "rx", "r-"),
            ("[!a-c]", "d", "b"),
            ("[]a]", "]", "b"),
            ("[a-]", "-", "b"),
            ("a[", "a[", "a"),
            ("\\*", "*", "a"),
            ("\\[[:a]", "[:", "a"),
            ("run_??.nc", "run_éé.nc", "run_é.nc"),
            ("[!é]", "è", "é"),
            ("*[é]", "aé", "a©"),
        ] {
            let results = [matching, other].map(|name| matches_pattern(pattern.as_bytes(), name.as_bytes()));
            assert_eq!((results, check_pattern(pattern.as_bytes())), ([true, false], Ok(())), "{pattern}");
        }
    }

    #[test]
    fn a_byte_outside_utf_8_is_one_character() {
        assert!(matches_pattern(b"a??", b"a\xe9\xff") && !matches_pattern("é".as_bytes(), b"\xe9"));
        assert!(matches_pattern_bytes(b"??", "é".as_bytes()));
    }

    #[test]
    fn patterns_that_a_shell_reads_differently_are_refused() {
        for (pattern, expected) in [
            ("", PatternError::Empty),
            ("run/*.nc", PatternError::Slash),
            ("run_[[:digit:]].nc", PatternError::Class),
            ("[![:upper:]]*", PatternError::Class),
            ("[a[=e=]]", PatternError::Class),
            ("[!\\]]", PatternError::BackslashInBrackets),
        ] {
            assert_eq!(check_pattern(pattern.as_bytes()), Err(expected), "{pattern}");
        }
    }
}
