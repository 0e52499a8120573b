//! Finds the variants of a value that the previous release cannot decode.

use std::collections::BTreeSet;

use serde::de::value::Error;
use serde::ser::{self, Error as _, Serialize, Serializer};
use stripefs_layout::ClusterVersion;
use stripefs_protocol::metadata::MetadataError;

/// The enum variants of a frozen schema, each with the name of its enum.
pub struct ReleasedVariants(BTreeSet<(&'static str, &'static str)>);

impl ReleasedVariants {
    pub fn parse_schema(schema: &'static str) -> Self {
        let get_identifier = |text: &'static str| text.split(['<', '(', ' ']).next().unwrap_or(text);
        let (mut variants, mut enum_name) = (BTreeSet::new(), "");
        for line in schema.lines() {
            if let Some(name) = line.strip_prefix("enum ") {
                enum_name = get_identifier(name);
            } else if let Some((_, variant)) = line.strip_prefix("    ").and_then(|line| line.split_once(' '))
            {
                variants.insert((enum_name, get_identifier(variant)));
            }
        }
        Self(variants)
    }

    /// Refuses a command with a new variant before the finalization. In the log, it would stop every replica of the
    /// previous release.
    pub fn check_command(
        &self,
        command: &impl Serialize,
        version: ClusterVersion,
    ) -> Result<(), MetadataError> {
        if version.is_current() {
            return Ok(());
        }
        command
            .serialize(self)
            .map_err(|variant| MetadataError::from_pending_finalization(&variant.to_string()))
    }

    fn check_variant(&self, name: &'static str, variant: &'static str) -> Result<&Self, Error> {
        match self.0.contains(&(name, variant)) {
            true => Ok(self),
            false => Err(Error::custom(format_args!("{name}::{variant}"))),
        }
    }
}

macro_rules! accept_primitives {
    ($($method:ident($($type:ty)?))*) => {$(
        fn $method(self, $(_: $type)?) -> Result<(), Error> {
            Ok(())
        }
    )*};
}

macro_rules! begin_compounds {
    ($($method:ident($($type:ty),*))*) => {$(
        fn $method(self, $(_: $type),*) -> Result<Self, Error> {
            Ok(self)
        }
    )*};
}

/// Fails with the name of the first variant that is not listed.
impl Serializer for &ReleasedVariants {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    accept_primitives! {
        serialize_bool(bool) serialize_char(char) serialize_f32(f32) serialize_f64(f64)
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64) serialize_i128(i128)
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64) serialize_u128(u128)
        serialize_str(&str) serialize_bytes(&[u8]) serialize_none() serialize_unit() serialize_unit_struct(&'static str)
    }

    begin_compounds! {
        serialize_seq(Option<usize>) serialize_tuple(usize) serialize_tuple_struct(&'static str, usize)
        serialize_map(Option<usize>) serialize_struct(&'static str, usize)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<(), Error> {
        value.serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        _: &'static str,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self)
    }

    fn serialize_unit_variant(self, name: &'static str, _: u32, variant: &'static str) -> Result<(), Error> {
        self.check_variant(name, variant).map(drop)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: &'static str,
        _: u32,
        variant: &'static str,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self.check_variant(name, variant)?)
    }

    fn serialize_tuple_variant(
        self,
        name: &'static str,
        _: u32,
        variant: &'static str,
        _: usize,
    ) -> Result<Self, Error> {
        self.check_variant(name, variant)
    }

    fn serialize_struct_variant(
        self,
        name: &'static str,
        _: u32,
        variant: &'static str,
        _: usize,
    ) -> Result<Self, Error> {
        self.check_variant(name, variant)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! check_elements {
    ($($trait:ident: $($method:ident($($key:ty)?))*;)*) => {$(
        impl ser::$trait for &ReleasedVariants {
            type Ok = ();
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $(_: $key,)? value: &T) -> Result<(), Error> {
                value.serialize(*self)
            })*

            fn end(self) -> Result<(), Error> {
                Ok(())
            }
        }
    )*};
}

check_elements! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key() serialize_value();
    SerializeStruct: serialize_field(&'static str);
    SerializeStructVariant: serialize_field(&'static str);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[derive(serde::Serialize)]
    enum Outer {
        Nested { rows: BTreeMap<u8, Option<Inner>> },
        Added(u8, u8),
    }

    #[derive(serde::Serialize)]
    enum Inner {
        Released(u8),
        Added,
    }

    #[test]
    fn a_new_variant_is_refused_at_any_depth_until_the_finalization() {
        let variants = ReleasedVariants::parse_schema(
            "enum Inner\n    0 Released(u8)\nenum Outer\n    0 Nested { rows: {u8: Option<Inner>} }\n",
        );
        let nest = |inner| Outer::Nested { rows: [(0, None), (1, Some(inner))].into() };
        assert_eq!(variants.check_command(&nest(Inner::Released(0)), ClusterVersion::PREVIOUS), Ok(()));
        for (command, name) in [(nest(Inner::Added), "Inner::Added"), (Outer::Added(0, 0), "Outer::Added")] {
            assert_eq!(
                variants.check_command(&command, ClusterVersion::PREVIOUS),
                Err(MetadataError::from_pending_finalization(name))
            );
            assert_eq!(variants.check_command(&command, ClusterVersion::CURRENT), Ok(()));
        }
    }
}
