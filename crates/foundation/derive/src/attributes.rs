//! What `#[weir(..)]` and `#[serde(..)]` say of a type, a variant or a field.
//!
//! Weir once saved types by their serde code. So it follows serde's names and conversions, and a type that gains the derive
//! keeps its bytes. The rest of serde's attributes only shape JSON, and are passed over.

use proc_macro2::{Span, TokenTree};
use syn::meta::ParseNestedMeta;
use syn::spanned::Spanned;
use syn::{Attribute, ExprPath, LitStr, Result, Token, Type, parse_quote};

/// What the attributes stand on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Target {
    Type,
    Variant,
    Field,
}

/// Serde lets a name differ between writing and reading.
#[derive(Clone, Default)]
pub struct Both<T> {
    pub written: T,
    pub read: T,
}

pub type Renaming = Both<Option<LitStr>>;

#[derive(Default)]
pub struct Attributes {
    pub rename: Renaming,
    pub rename_all: Renaming,
    pub rename_all_fields: Renaming,
    pub aliases: Vec<String>,
    pub is_transparent: bool,
    pub is_opaque: bool,
    pub saved_as: Option<Type>,
    /// The functions of `serde(with)` and its kin.
    pub functions: Both<Option<ExprPath>>,
    /// What makes a field that older state lacks.
    pub default: Option<ExprPath>,
    pub is_cache: bool,
    pub serde_default: Option<ExprPath>,
    /// Where serde is told to leave a field out.
    pub serde_skip: Option<Span>,
}

impl Attributes {
    pub fn of(all: &[Attribute], target: Target) -> Result<Attributes> {
        let mut found = Attributes::default();
        // Weir's own come last, so that they win.
        for attribute in all.iter().filter(|attribute| attribute.path().is_ident("serde")) {
            attribute.parse_nested_meta(|item| found.add_serdes(&item))?;
        }
        for attribute in all.iter().filter(|attribute| attribute.path().is_ident("weir")) {
            attribute.parse_nested_meta(|item| found.add_own(&item, target))?;
        }
        Ok(found)
    }

    pub fn has_functions(&self) -> bool {
        self.functions.written.is_some() || self.functions.read.is_some()
    }

    fn add_own(&mut self, item: &ParseNestedMeta<'_>, target: Target) -> Result<()> {
        match (name_of(item).as_str(), target) {
            ("rename", _) => self.rename = renaming(item)?,
            ("opaque", Target::Type | Target::Field) => self.is_opaque = true,
            ("saved_as", Target::Type | Target::Field) => self.saved_as = Some(text(item)?.parse()?),
            ("transparent", Target::Type) => self.is_transparent = true,
            ("default", Target::Field) => self.default = Some(default(item)?),
            ("cache", Target::Field) => self.is_cache = true,
            (_, Target::Type) => return Err(item.error("a type takes `rename`, `transparent`, `opaque` or `saved_as`")),
            (_, Target::Variant) => return Err(item.error("a variant takes only `rename`")),
            (_, Target::Field) => {
                return Err(item.error("a field takes `rename`, `default`, `cache`, `opaque` or `saved_as`"));
            }
        }
        Ok(())
    }

    fn add_serdes(&mut self, item: &ParseNestedMeta<'_>) -> Result<()> {
        match name_of(item).as_str() {
            "rename" => self.rename = renaming(item)?,
            "rename_all" => self.rename_all = renaming(item)?,
            "rename_all_fields" => self.rename_all_fields = renaming(item)?,
            "alias" => self.aliases.push(text(item)?.value()),
            "transparent" => self.is_transparent = true,
            "from" | "try_from" | "into" | "remote" => self.is_opaque = text(item).map(|_| true)?,
            "serialize_with" => self.functions.written = Some(text(item)?.parse()?),
            "deserialize_with" => self.functions.read = Some(text(item)?.parse()?),
            "with" => {
                let module: ExprPath = text(item)?.parse()?;
                let (written, read) = (parse_quote!(#module::serialize), parse_quote!(#module::deserialize));
                self.functions = Both { written: Some(written), read: Some(read) };
            }
            "default" => self.serde_default = Some(default(item)?),
            "skip" | "skip_deserializing" => self.serde_skip = Some(item.path.span()),
            _ => {
                while !item.input.is_empty() && !item.input.peek(Token![,]) {
                    item.input.parse::<TokenTree>()?;
                }
            }
        }
        Ok(())
    }
}

fn name_of(item: &ParseNestedMeta<'_>) -> String {
    item.path.get_ident().map(ToString::to_string).unwrap_or_default()
}

fn text(item: &ParseNestedMeta<'_>) -> Result<LitStr> {
    item.value()?.parse()
}

fn default(item: &ParseNestedMeta<'_>) -> Result<ExprPath> {
    if item.input.peek(Token![=]) { text(item)?.parse() } else { Ok(usual_default()) }
}

pub fn usual_default() -> ExprPath {
    parse_quote!(::core::default::Default::default)
}

fn renaming(item: &ParseNestedMeta<'_>) -> Result<Renaming> {
    if item.input.peek(Token![=]) {
        let name = Some(text(item)?);
        return Ok(Both { written: name.clone(), read: name });
    }
    let mut both = Renaming::default();
    item.parse_nested_meta(|side| {
        let name = if side.path.is_ident("serialize") { &mut both.written } else { &mut both.read };
        text(&side).map(|text| *name = Some(text))
    })?;
    Ok(both)
}
