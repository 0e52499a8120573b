//! Typed tables over the byte keys and values of a [`View`].

use std::marker::PhantomData;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stripefs_layout::{
    ArchiveCopyId, ClientId, FileId, MetadataNodeId, MigrationId, ObjectId, ReplicaId, ServerId, SessionId,
    TargetId,
};

use crate::{StoreError, Transaction, View};

/// A value whose encoding sorts as the value does.
pub trait Key: Sized {
    fn encode_key(&self, output: &mut Vec<u8>);
    /// Consumes one key from the start of `input`.
    fn decode_key(input: &mut &[u8]) -> Option<Self>;
}

macro_rules! implement_integer_keys {
    ($($integer:ty),*) => {$(
        impl Key for $integer {
            fn encode_key(&self, output: &mut Vec<u8>) {
                output.extend(self.to_be_bytes());
            }

            fn decode_key(input: &mut &[u8]) -> Option<Self> {
                Some(Self::from_be_bytes(input.split_off(..size_of::<Self>())?.try_into().ok()?))
            }
        }
    )*};
}

macro_rules! implement_id_keys {
    ($($id:ident),*) => {$(
        impl Key for $id {
            fn encode_key(&self, output: &mut Vec<u8>) {
                self.0.encode_key(output);
            }

            fn decode_key(input: &mut &[u8]) -> Option<Self> {
                Key::decode_key(input).map(Self)
            }
        }
    )*};
}

implement_integer_keys!(u8, u16, u32, u64, u128);
implement_id_keys!(
    ArchiveCopyId,
    ClientId,
    FileId,
    MetadataNodeId,
    MigrationId,
    ObjectId,
    ReplicaId,
    ServerId,
    SessionId,
    TargetId
);

impl Key for () {
    fn encode_key(&self, _: &mut Vec<u8>) {}

    fn decode_key(_: &mut &[u8]) -> Option<Self> {
        Some(())
    }
}

/// Has no length prefix, so it must be the last part of a key.
impl Key for Bytes {
    fn encode_key(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self);
    }

    fn decode_key(input: &mut &[u8]) -> Option<Self> {
        Some(Self::copy_from_slice(std::mem::take(input)))
    }
}

impl<A: Key, B: Key> Key for (A, B) {
    fn encode_key(&self, output: &mut Vec<u8>) {
        self.0.encode_key(output);
        self.1.encode_key(output);
    }

    fn decode_key(input: &mut &[u8]) -> Option<Self> {
        Some((A::decode_key(input)?, B::decode_key(input)?))
    }
}

/// Encodes a stored value, a command or a reply.
pub fn encode_value<T: Serialize>(value: &T) -> Vec<u8> {
    // Most rows fit, which saves growing the buffer in steps.
    postcard::to_io(value, Vec::with_capacity(128)).expect("stored types contain only encodable values")
}

pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, StoreError> {
    postcard::from_bytes(bytes)
        .map_err(|error| StoreError(format!("cannot decode a {}: {error}", std::any::type_name::<T>())))
}

/// The keys that start with one tag byte, which must be below 255.
pub struct Table<K, V> {
    tag: u8,
    types: PhantomData<fn() -> (K, V)>,
}

impl<K, V> std::fmt::Debug for Table<K, V> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "table {} with key {}", self.tag, std::any::type_name::<K>())
    }
}

impl<K, V> Copy for Table<K, V> {}

impl<K, V> Clone for Table<K, V> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<K: Key, V: Serialize + DeserializeOwned> Table<K, V> {
    pub const fn new(tag: u8) -> Self {
        assert!(tag < u8::MAX);
        Self { tag, types: PhantomData }
    }

    pub fn get_row(&self, view: &dyn View, key: &K) -> Result<Option<V>, StoreError> {
        view.get_value(&self.encode_prefix(key))?.map(|bytes| decode_value(&bytes)).transpose()
    }

    pub fn put_row(&self, transaction: &mut dyn Transaction, key: &K, value: &V) {
        transaction.put_value(self.encode_prefix(key), encode_value(value));
    }

    pub fn delete_row(&self, transaction: &mut dyn Transaction, key: &K) {
        transaction.delete_value(self.encode_prefix(key));
    }

    /// Returns the first `limit` rows whose key starts with `prefix` and is above `after`. The prefix `()`
    /// matches every row.
    pub fn scan_rows(
        &self,
        view: &dyn View,
        prefix: &impl Key,
        after: Option<&K>,
        limit: usize,
    ) -> Result<Vec<(K, V)>, StoreError> {
        let mut end = self.encode_prefix(prefix);
        let start = after.map_or_else(|| end.clone(), |key| [self.encode_prefix(key), vec![0]].concat());
        while end.pop_if(|byte| *byte == u8::MAX).is_some() {}
        end.last_mut().into_iter().for_each(|byte| *byte += 1);
        self.scan_encoded_range(view, &start..&end, limit)
    }

    /// Returns the first `limit` rows whose key is above `after` and at most `last`.
    pub fn scan_rows_between(
        &self,
        view: &dyn View,
        after: &K,
        last: &K,
        limit: usize,
    ) -> Result<Vec<(K, V)>, StoreError> {
        let [start, end] = [after, last].map(|key| [self.encode_prefix(key), vec![0]].concat());
        if start < end { self.scan_encoded_range(view, &start..&end, limit) } else { Ok(Vec::new()) }
    }

    fn scan_encoded_range(
        &self,
        view: &dyn View,
        range: std::ops::Range<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(K, V)>, StoreError> {
        let decode_row = |(key, value): (Bytes, Bytes)| {
            let decoded = self.decode_row_key(&key);
            Ok((
                decoded.ok_or_else(|| StoreError(format!("cannot decode key {key:?}")))?,
                decode_value(&value)?,
            ))
        };
        view.scan_range(range, limit)?.into_iter().map(decode_row).collect()
    }

    /// Returns `None` unless `key` is that of a row of this table.
    pub fn decode_row_key(&self, key: &[u8]) -> Option<K> {
        K::decode_key(&mut key.strip_prefix(&[self.tag])?)
    }

    fn encode_prefix(&self, prefix: &impl Key) -> Vec<u8> {
        let mut output = Vec::with_capacity(32);
        output.push(self.tag);
        prefix.encode_key(&mut output);
        output
    }
}
