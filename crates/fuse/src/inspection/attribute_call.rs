//! The system calls that remove a file capability without a change of the content.

use super::system_call::read_call;
use super::{SLEEP_TIMEOUT, Thread};

/// It is the same on all architectures.
const SYS_REMOVEXATTRAT: libc::c_long = 466;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AttributeCall {
    ChangeOwner,
    RemoveAttribute,
    Other,
}

fn parse_line(line: &str) -> Option<AttributeCall> {
    let mut fields = line.split_whitespace();
    let call = match fields.next()?.parse().ok()? {
        #[cfg(target_arch = "x86_64")]
        libc::SYS_chown | libc::SYS_lchown => AttributeCall::ChangeOwner,
        libc::SYS_fchown | libc::SYS_fchownat => AttributeCall::ChangeOwner,
        libc::SYS_removexattr | libc::SYS_lremovexattr | libc::SYS_fremovexattr | SYS_REMOVEXATTRAT => {
            AttributeCall::RemoveAttribute
        }
        _ => AttributeCall::Other,
    };
    // In a 32-bit process these numbers are other calls, such as `truncate`.
    let stack_pointer = u64::from_str_radix(fields.nth_back(1)?.strip_prefix("0x")?, 16).ok()?;
    (stack_pointer > u32::MAX.into()).then_some(call)
}

impl Thread {
    /// Returns `None` for a 32-bit or uninspectable process.
    pub(crate) async fn find_attribute_call(self) -> Option<AttributeCall> {
        read_call(self, SLEEP_TIMEOUT, parse_line).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn number_of_fchown_is_another_call_in_a_32_bit_process() {
        let parse_call = |stack_pointer: u64| {
            parse_line(&format!("{} 0x7 0x1 0x2 0x0 0x0 0x0 {stack_pointer:#x} 0x401000\n", libc::SYS_fchown))
        };
        assert_eq!(parse_call(0x7ffc_0000_0000), Some(AttributeCall::ChangeOwner));
        assert_eq!(parse_call(0xffff_0000), None);
    }
}
