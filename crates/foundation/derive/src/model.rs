//! What is saved of a type, and how. Whatever could not come back equal is refused here.

use syn::ext::IdentExt;
use syn::spanned::Spanned;
use syn::{DeriveInput, Error, Expr, ExprPath, Generics, Ident, LitStr, Member, Result, Type, parse_quote};

use crate::attributes::{Attributes, Both, Renaming, Target, usual_default};
use crate::case::renamed;

pub struct Model<'a> {
    pub ident: &'a Ident,
    pub generics: &'a Generics,
    pub name: Both<String>,
    pub body: Body,
}

pub enum Body {
    /// All of it goes through one codec. The field stands for the value itself.
    Whole(Box<Field>),
    /// It is saved just as its one field is.
    Transparent(Record),
    Struct(Record),
    Enum(Vec<Variant>),
}

pub struct Variant {
    pub ident: Ident,
    pub name: Both<String>,
    pub aliases: Vec<String>,
    pub record: Record,
}

/// The fields of a struct or a variant.
pub struct Record {
    pub style: Style,
    pub saved: Vec<Field>,
    /// The fields that are not saved, and what makes each.
    pub caches: Vec<(Member, Expr)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Style {
    Unit,
    Newtype,
    Tuple,
    Named,
}

pub struct Field {
    pub member: Member,
    pub name: Both<String>,
    pub aliases: Vec<String>,
    pub ty: Type,
    pub codec: Codec,
    /// What makes it, if older state may lack it.
    pub default: Option<Expr>,
}

pub enum Codec {
    /// Its type is `Data`.
    Own,
    SavedAs(Box<Type>),
    /// Its type's serde code.
    Serde,
    /// The functions of `serde(with)`, and a number that no other field of the type has.
    With(Box<Both<ExprPath>>, usize),
}

impl Model<'_> {
    pub fn of(input: &DeriveInput) -> Result<Model<'_>> {
        if let Some(lifetime) = input.generics.lifetimes().next() {
            return Err(Error::new(lifetime.span(), "what a job keeps or sends cannot borrow: own the data"));
        }
        let attributes = Attributes::of(&input.attrs, Target::Type)?;
        let (name, numbers) = (name(&input.ident, &attributes.rename, &Both::default(), false)?, &mut (0..));
        let body = match (codec(&attributes, numbers), &input.data) {
            (Codec::Own, syn::Data::Struct(data)) => {
                let record =
                    Record::of(&data.fields, &attributes.rename_all, attributes.serde_default.as_ref(), numbers)?;
                match &record.saved[..] {
                    _ if !attributes.is_transparent => Body::Struct(record),
                    [Field { default: None, .. }] => Body::Transparent(record),
                    _ => return Err(Error::new(input.ident.span(), TRANSPARENT)),
                }
            }
            (Codec::Own, syn::Data::Enum(_)) if attributes.is_transparent => {
                return Err(Error::new(input.ident.span(), TRANSPARENT));
            }
            (Codec::Own, syn::Data::Enum(data)) => {
                let variants = data.variants.iter().map(|variant| Variant::of(variant, &attributes, numbers));
                Body::Enum(variants.collect::<Result<_>>()?)
            }
            (Codec::Own, syn::Data::Union(data)) => {
                return Err(Error::new(data.union_token.span, "a union does not say which field it has: use an enum"));
            }
            (codec, _) => {
                let (ident, (_, parameters, _)) = (&input.ident, input.generics.split_for_impl());
                let (member, ty) = (Member::from(0), parse_quote!(#ident #parameters));
                Body::Whole(Box::new(Field { member, name: name.clone(), aliases: vec![], ty, codec, default: None }))
            }
        };
        Ok(Model { ident: &input.ident, generics: &input.generics, name, body })
    }

    pub fn saved_fields(&self) -> Vec<&Field> {
        match &self.body {
            Body::Whole(whole) => vec![whole],
            Body::Transparent(record) | Body::Struct(record) => record.saved.iter().collect(),
            Body::Enum(variants) => variants.iter().flat_map(|variant| &variant.record.saved).collect(),
        }
    }
}

type Numbers = std::ops::RangeFrom<usize>;

impl Variant {
    fn of(variant: &syn::Variant, outer: &Attributes, numbers: &mut Numbers) -> Result<Variant> {
        let attributes = Attributes::of(&variant.attrs, Target::Variant)?;
        if attributes.has_functions() {
            return Err(Error::new(variant.ident.span(), VARIANT_WITH_FUNCTIONS));
        }
        let Both { written, read } = attributes.rename_all;
        let Both { written: usually_written, read: usually_read } = outer.rename_all_fields.clone();
        let rules = Both { written: written.or(usually_written), read: read.or(usually_read) };
        let mut record = Record::of(&variant.fields, &rules, None, numbers)?;
        if variant.fields.len() == 1 && record.style == Style::Tuple {
            record.style = Style::Unit;
        }
        let name = name(&variant.ident, &attributes.rename, &outer.rename_all, true)?;
        Ok(Variant { ident: variant.ident.clone(), name, aliases: attributes.aliases, record })
    }
}

impl Record {
    /// `whole` makes the value from which serde takes the fields that have no default of their own.
    fn of(fields: &syn::Fields, rules: &Renaming, whole: Option<&ExprPath>, numbers: &mut Numbers) -> Result<Record> {
        let (mut saved, mut caches) = (Vec::new(), Vec::new());
        for (field, member) in fields.iter().zip(fields.members()) {
            let attributes = Attributes::of(&field.attrs, Target::Field)?;
            check_field(field, &attributes)?;
            let as_in_serde = match (attributes.serde_default.clone(), whole) {
                (None, Some(whole)) => {
                    Expr::Verbatim(quote::quote!((|| { let __whole: Self = #whole(); __whole.#member })))
                }
                (own, _) => Expr::Path(own.unwrap_or_else(usual_default)),
            };
            if attributes.is_cache {
                caches.push((member, as_in_serde));
                continue;
            }
            let name = match &field.ident {
                Some(ident) => name(ident, &attributes.rename, rules, false)?,
                None => Both { written: saved.len().to_string(), read: saved.len().to_string() },
            };
            let (codec, Attributes { aliases, default, .. }) = (codec(&attributes, numbers), attributes);
            let default = default.map(|own| if own == usual_default() { as_in_serde } else { Expr::Path(own) });
            saved.push(Field { member, name, aliases, ty: field.ty.clone(), codec, default });
        }
        let style = match fields {
            syn::Fields::Unit => Style::Unit,
            syn::Fields::Unnamed(_) if saved.len() == 1 && caches.is_empty() => Style::Newtype,
            syn::Fields::Unnamed(_) => Style::Tuple,
            syn::Fields::Named(_) => Style::Named,
        };
        Ok(Record { style, saved, caches })
    }
}

fn check_field(field: &syn::Field, attributes: &Attributes) -> Result<()> {
    match attributes {
        Attributes { is_cache: true, default: Some(_), .. } => Err(Error::new(field.span(), CACHE_WITH_DEFAULT)),
        Attributes { is_cache: false, default: None, serde_skip: Some(span), .. } => Err(Error::new(*span, SKIPPED)),
        Attributes { default: Some(_), .. } if field.ident.is_none() => Err(Error::new(field.span(), UNNAMED)),
        _ => Ok(()),
    }
}

fn codec(attributes: &Attributes, numbers: &mut Numbers) -> Codec {
    match &attributes.saved_as {
        Some(saved) => Codec::SavedAs(Box::new(saved.clone())),
        None if attributes.has_functions() => {
            let Both { written, read } = attributes.functions.clone();
            let written = written.unwrap_or_else(|| parse_quote!(__weir::serde::Serialize::serialize));
            let read = read.unwrap_or_else(|| parse_quote!(__weir::serde::Deserialize::deserialize));
            Codec::With(Box::new(Both { written, read }), numbers.next().unwrap_or_default())
        }
        None if attributes.is_opaque => Codec::Serde,
        None => Codec::Own,
    }
}

fn name(ident: &Ident, rename: &Renaming, rules: &Renaming, is_variant: bool) -> Result<Both<String>> {
    let own = ident.unraw().to_string();
    let side = |rename: &Option<LitStr>, rule: &Option<LitStr>| match (rename, rule) {
        (Some(name), _) => Ok(name.value()),
        (None, Some(rule)) => {
            renamed(&rule.value(), &own, is_variant).ok_or_else(|| Error::new(rule.span(), "serde has no such rule"))
        }
        (None, None) => Ok(own.clone()),
    };
    Ok(Both { written: side(&rename.written, &rules.written)?, read: side(&rename.read, &rules.read)? })
}

const SKIPPED: &str = "a crash would reset this field, since serde skips it. Add `#[weir(default)]` to save it from now on. \
    Or add `#[weir(cache)]`, if no result depends on it";
const CACHE_WITH_DEFAULT: &str = "`default` saves a field, and `cache` does not: choose one";
const UNNAMED: &str = "only a field with a name can be added to saved state. Keep this type as it is, and put the field \
    in a struct with named fields, or in another state";
const TRANSPARENT: &str = "a transparent type is a struct with just one saved field, which has no `default`. Mark its \
    other fields `#[weir(cache)]`, or remove `transparent`";
const VARIANT_WITH_FUNCTIONS: &str = "Weir cannot see what these serde functions do to this variant. Mark the enum \
    `#[weir(opaque)]`, which has each value read back and compared";
