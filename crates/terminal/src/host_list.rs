//! Host lists in the syntax of Slurm and pdsh, such as `m0,s[000-199,300] rack[1-2]n[1-8]`.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};

const MAX_HOST_COUNT: usize = 65_536;
const MAX_HOST_LENGTH: usize = 255;

/// Expands the content of brackets. The width of a range's first number is kept.
fn expand_ranges(text: &str) -> Result<Vec<String>> {
    let mut numbers = Vec::new();
    for item in text.split(',').map(str::trim) {
        let (first, last) = item.split_once('-').unwrap_or((item, item));
        let parse_number = |digits: &str| {
            digits.parse::<u64>().ok().filter(|_| digits.bytes().all(|byte| byte.is_ascii_digit()))
        };
        let range = parse_number(first).zip(parse_number(last)).filter(|(first, last)| first <= last);
        let (start, end) =
            range.with_context(|| format!("{item:?} is not a number or an ascending range such as 0-9"))?;
        let width = first.len();
        numbers.extend((start..=end).take(MAX_HOST_COUNT + 1).map(|number| format!("{number:0width$}")));
        ensure!(numbers.len() <= MAX_HOST_COUNT, "it has over {MAX_HOST_COUNT} hosts");
    }
    Ok(numbers)
}

fn expand_pattern(pattern: &str) -> Result<Vec<String>> {
    let (mut hosts, mut rest) = (vec![String::new()], pattern);
    while !rest.is_empty() {
        let parts;
        (parts, rest) = match rest.strip_prefix('[') {
            Some(inner) => match inner.split_once(']').context("a bracket is not closed")? {
                (ip, after) if ip.parse::<std::net::Ipv6Addr>().is_ok() => (vec![format!("[{ip}]")], after),
                (ranges, after) => (expand_ranges(ranges)?, after),
            },
            None => {
                let (literal, after) = rest.split_at(rest.find('[').unwrap_or(rest.len()));
                let is_invalid =
                    |character: &char| !character.is_ascii_alphanumeric() && !"-_.:".contains(*character);
                if let Some(character) = literal.chars().find(is_invalid) {
                    anyhow::bail!("a host name cannot contain {character:?}");
                }
                (vec![literal.to_owned()], after)
            }
        };
        ensure!(hosts.len() * parts.len() <= MAX_HOST_COUNT, "it has over {MAX_HOST_COUNT} hosts");
        let longest = |names: &[String]| names.iter().map(String::len).max().unwrap_or(0);
        ensure!(longest(&hosts) + longest(&parts) <= MAX_HOST_LENGTH, "it has over {MAX_HOST_LENGTH} bytes");
        hosts = hosts.iter().flat_map(|host| parts.iter().map(move |part| format!("{host}{part}"))).collect();
    }
    ensure!(!pattern.starts_with(['.', '-', ':']), "a host name starts with a letter or a digit");
    Ok(hosts)
}

/// Returns the hosts in order and without duplicates. Commas and white space separate patterns, and `#`
/// starts a comment.
pub fn parse_host_list(text: &str) -> Result<Vec<String>> {
    let (mut hosts, mut seen) = (Vec::new(), HashSet::new());
    for line in text.split(['\r', '\n']) {
        let line = line.trim_start_matches('\u{feff}').split('#').next().unwrap_or_default();
        let mut is_in_brackets = false;
        let patterns = line.split(|character: char| {
            is_in_brackets = character == '[' || (is_in_brackets && character != ']');
            !is_in_brackets && (character == ',' || character.is_whitespace())
        });
        for pattern in patterns.filter(|pattern| !pattern.is_empty()) {
            let expanded = expand_pattern(pattern).with_context(|| format!("invalid host {pattern:?}"))?;
            hosts.extend(expanded.into_iter().filter(|host| seen.insert(host.clone())));
            ensure!(hosts.len() <= MAX_HOST_COUNT, "the list has over {MAX_HOST_COUNT} hosts");
        }
    }
    ensure!(!hosts.is_empty(), "the list names no host");
    Ok(hosts)
}

/// Expands an argument that has any syntax of a host list. Any other is one name, which may contain other characters too.
pub fn expand_name(name: &str) -> Result<Vec<String>> {
    let is_syntax = |character: char| character.is_whitespace() || "[,#\u{feff}".contains(character);
    if name.contains(is_syntax) { parse_host_list(name) } else { Ok(vec![name.into()]) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_are_read_as_people_type_them() {
        let cases = [
            ("a,b c\td, a,", "a b c d"),
            ("s[08-10,7]", "s08 s09 s10 s7"),
            ("s[1, 3-4].hpc:7400", "s1.hpc:7400 s3.hpc:7400 s4.hpc:7400"),
            ("r[1-2]n[1-2]", "r1n1 r1n2 r2n1 r2n2"),
            ("\u{feff}# storage\r\n\r\n  a  # old\r\nb\rc", "a b c"),
            ("[fd00::1]:7400,10.0.0.[1-2]", "[fd00::1]:7400 10.0.0.1 10.0.0.2"),
        ];
        for (text, expected) in cases {
            assert_eq!(parse_host_list(text).unwrap().join(" "), expected);
        }
    }

    #[test]
    fn errors_name_the_pattern_and_the_cause() {
        let cases = [
            ("s[1-3", "\"s[1-3\": a bracket is not closed"),
            ("s[3-1]", "\"3-1\" is not"),
            ("s{1..3}", "cannot contain '{'"),
            ("a/b", "cannot contain '/'"),
            ("..", "starts with a letter"),
            ("s[0-18446744073709551615]", "over 65536 hosts"),
            ("s[0-999][0-999]", "over 65536 hosts"),
            ("# none", "names no host"),
        ];
        for (text, expected) in cases {
            let message = format!("{:#}", parse_host_list(text).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
