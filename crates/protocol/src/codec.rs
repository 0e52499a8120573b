//! Encodes messages with postcard, and keeps file data out of the encoded bytes so that it is not copied.

use std::cell::RefCell;

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// One encoded message. A transport may concatenate adjacent attachments, but never splits one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frame {
    pub header: Bytes,
    pub attachments: Vec<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct DecodeError(#[from] postcard::Error);

/// Holds most headers without growing.
const HEADER_CAPACITY: usize = 192;

thread_local! {
    /// The attachments of the frame that this thread is encoding, or decoding (in reverse order).
    /// Serde has no other way to pass context to a nested value.
    static ATTACHMENTS: RefCell<Option<Vec<Bytes>>> = const { RefCell::new(None) };
}

impl Frame {
    pub fn encode<T: Serialize>(message: &T) -> Self {
        ATTACHMENTS.set(Some(Vec::new()));
        let header = postcard::to_extend(message, Vec::with_capacity(HEADER_CAPACITY))
            .expect("message types contain only encodable values");
        Self { header: header.into(), attachments: ATTACHMENTS.take().unwrap_or_default() }
    }

    /// Adds a value without payloads after the message. [`Self::decode`] ignores it.
    pub fn append_trailer<T: Serialize>(&mut self, trailer: &T) {
        let header = postcard::to_extend(trailer, Vec::from(std::mem::take(&mut self.header)));
        self.header = header.expect("a trailer contains only encodable values").into();
    }

    pub fn decode<T: DeserializeOwned>(self) -> Result<T, DecodeError> {
        self.decode_header(|header| postcard::from_bytes(header))
    }

    pub fn decode_with_trailer<T: DeserializeOwned, U: DeserializeOwned>(
        self,
    ) -> Result<(T, Option<U>), DecodeError> {
        self.decode_header(|header| {
            let (message, rest) = postcard::take_from_bytes(header)?;
            Ok((message, (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose()?))
        })
    }

    fn decode_header<T>(
        mut self,
        decode: impl FnOnce(&[u8]) -> postcard::Result<T>,
    ) -> Result<T, DecodeError> {
        self.attachments.reverse();
        ATTACHMENTS.set(Some(self.attachments));
        let message = decode(&self.header);
        ATTACHMENTS.take();
        Ok(message?)
    }

    pub fn get_size(&self) -> usize {
        self.header.len() + self.attachments.iter().map(Bytes::len).sum::<usize>()
    }
}

pub(crate) fn serialize_attachment<S: Serializer>(data: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
    ATTACHMENTS
        .with_borrow_mut(|attachments| attachments.as_mut().map(|attachments| attachments.push(data.clone())))
        .ok_or_else(|| S::Error::custom("a payload can only be encoded in a frame"))?;
    data.len().serialize(serializer)
}

pub(crate) fn deserialize_attachment<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let length = usize::deserialize(deserializer)?;
    if length == 0 {
        return Ok(Bytes::new());
    }
    ATTACHMENTS
        .with_borrow_mut(|attachments| {
            let attachments = attachments.as_mut()?;
            while attachments.pop_if(|attachment| attachment.is_empty()).is_some() {}
            attachments.last_mut().filter(|next| next.len() >= length).map(|next| next.split_to(length))
        })
        .ok_or_else(|| D::Error::custom("a payload is longer than the frame's attachments"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Payload;

    fn create_payloads() -> Vec<Payload> {
        ["first", "", "third"].map(|text| Payload::new(Bytes::from_static(text.as_bytes()))).to_vec()
    }

    #[test]
    fn payloads_round_trip_with_separate_or_concatenated_attachments() {
        let mut frame = Frame::encode(&create_payloads());
        assert_eq!(frame.clone().decode(), Ok(create_payloads()));
        frame.attachments = vec![frame.attachments.concat().into()];
        assert_eq!(frame.decode(), Ok(create_payloads()));
    }

    #[test]
    fn a_missing_attachment_is_an_error() {
        let mut frame = Frame::encode(&create_payloads());
        frame.attachments.pop();
        assert!(frame.decode::<Vec<Payload>>().is_err());
    }
}
