//! The result of a read, in the buffers in which its fragments have arrived.

use std::ops::Range;

use bytes::Bytes;

/// Consecutive bytes in several buffers. With one buffer it allocates nothing.
#[derive(Clone, Debug, Default)]
pub struct ByteChain {
    /// Empty only if the chain is.
    first: Bytes,
    rest: Vec<Bytes>,
}

impl ByteChain {
    pub fn list_buffers(&self) -> impl Iterator<Item = &Bytes> {
        std::iter::once(&self.first).chain(&self.rest)
    }

    pub fn len(&self) -> usize {
        self.list_buffers().map(Bytes::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.first.is_empty()
    }

    pub fn append_buffer(&mut self, buffer: Bytes) {
        if self.is_empty() {
            self.first = buffer;
        } else if !buffer.is_empty() {
            self.rest.push(buffer);
        }
    }

    /// Appends the bytes that `source` has within `range`, without copying them.
    pub fn append_range(&mut self, source: &Self, Range { mut start, mut end }: Range<usize>) {
        for buffer in source.list_buffers() {
            self.append_buffer(buffer.slice(start.min(buffer.len())..end.min(buffer.len())));
            (start, end) = (start.saturating_sub(buffer.len()), end.saturating_sub(buffer.len()));
        }
    }

    /// Copies the bytes unless they are in one buffer.
    pub fn into_bytes(self) -> Bytes {
        if self.rest.is_empty() {
            return self.first;
        }
        let mut bytes = Vec::with_capacity(self.len());
        self.list_buffers().for_each(|buffer| bytes.extend_from_slice(buffer));
        bytes.into()
    }
}

impl From<Bytes> for ByteChain {
    fn from(first: Bytes) -> Self {
        Self { first, rest: Vec::new() }
    }
}

impl FromIterator<Bytes> for ByteChain {
    fn from_iter<I: IntoIterator<Item = Bytes>>(buffers: I) -> Self {
        let mut chain = Self::default();
        buffers.into_iter().for_each(|buffer| chain.append_buffer(buffer));
        chain
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_range_equals_that_of_the_concatenation() {
        let source = ByteChain::from_iter(["", "ab", "", "c", "def"].map(Bytes::from));
        for (start, end) in (0..8).flat_map(|start| (start..8).map(move |end| (start, end))) {
            let (mut chain, expected) = (ByteChain::default(), &b"abcdef"[start.min(6)..end.min(6)]);
            chain.append_range(&source, start..end);
            assert_eq!((chain.len(), chain.is_empty()), (expected.len(), expected.is_empty()));
            assert_eq!(chain.into_bytes(), expected);
        }
    }
}
