//! Writes the implementation of `Data`. All that is not particular to a type lies in `weir::derived`, and is only called.

use proc_macro2::{Ident, TokenStream, TokenTree};
use quote::{ToTokens, format_ident, quote, quote_spanned};
use syn::spanned::Spanned;
use syn::{Generics, parse_quote};

use crate::attributes::Both;
use crate::model::{Body, Codec, Field, Model, Record, Style};

/// A struct, or one variant of an enum.
struct Case<'a> {
    model: &'a Model<'a>,
    record: &'a Record,
    /// `Self`, or `Self::Variant`.
    path: TokenStream,
    number: u32,
    /// The name under which it is written, if it is a variant.
    variant: Option<&'a str>,
}

/// The bodies of the four functions of `Data`, and the implementations that those rely on.
struct Functions {
    describe: TokenStream,
    write: TokenStream,
    read: TokenStream,
    verify: TokenStream,
    helpers: Vec<TokenStream>,
}

pub fn implementation(model: &Model<'_>) -> TokenStream {
    let Functions { describe, write, read, verify, helpers } = functions(model);
    let (data, serde_functions) = (header(model, quote!(__weir::Data)), serde_functions(model));
    quote! {
        const _: () = {
            use weir::derived as __weir;

            #data {
                fn describe_data(__types: &mut __weir::Describer) -> __weir::Schema {
                    #describe
                }

                #[inline]
                fn write_data<__S: __weir::Serializer>(__this: &Self, __out: __S) -> __weir::Result<__S::Ok, __S::Error> {
                    #write
                }

                #[inline]
                fn read_data<'de, __D: __weir::Deserializer<'de>>(__input: __D) -> __weir::Result<Self, __D::Error> {
                    #read
                }

                #[inline]
                fn verify_data(__this: &Self) -> __weir::Result<(), __weir::Unfit> {
                    #verify
                }
            }
            #(#helpers)*
            #(#serde_functions)*
        };
    }
}

fn functions(model: &Model<'_>) -> Functions {
    let name = &model.name.read;
    let only = |record| Case { model, record, path: quote!(Self), number: 0, variant: None };
    match &model.body {
        Body::Whole(whole) => {
            let codec = codec(whole);
            Functions {
                describe: quote!(__types.unnamed::<Self>(#codec::describe)),
                write: quote!(#codec::write(__this, __out)),
                read: quote!(#codec::read(__input)),
                verify: quote!(#codec::verify(__this)),
                helpers: Vec::new(),
            }
        }
        Body::Transparent(record) => {
            let (case, codec) = (only(record), codec(&record.saved[0]));
            let (pattern, value, caches) = (case.pattern(), binding(0), case.note_caches());
            Functions {
                describe: quote!(__types.unnamed::<Self>(#codec::describe).transparent() #caches),
                write: quote!(let #pattern = *__this; #codec::write(#value, __out)),
                read: case.read_only_field(),
                verify: verify(&[case]),
                helpers: Vec::new(),
            }
        }
        Body::Struct(record) => {
            let case = only(record);
            let (schema, pattern, write) = (case.describe(&format!("struct {name}")), case.pattern(), case.write());
            let made = case.construct([]);
            Functions {
                describe: quote!(__types.named::<Self>(#name, |__types| #schema)),
                write: quote!(let #pattern = *__this; #write),
                read: match record.style {
                    Style::Unit => quote!(__weir::read_unit(__input).map(|()| #made)),
                    Style::Newtype => case.read_only_field(),
                    Style::Tuple | Style::Named => quote!(__weir::read_struct(__input, #name)),
                },
                helpers: vec![case.fields_reader()],
                verify: verify(&[case]),
            }
        }
        Body::Enum(variants) => {
            let cases = Vec::from_iter(variants.iter().zip(0..).map(|(variant, number)| {
                let (ident, record) = (&variant.ident, &variant.record);
                Case { model, record, path: quote!(Self::#ident), number, variant: Some(&variant.name.written) }
            }));
            let names = Vec::from_iter(variants.iter().map(|variant| &variant.name.read));
            let aliases = variants.iter().map(|variant| &variant.aliases).map(|all| quote!(&[#(#all),*]));
            let (kind, schemas) = (format!("enum {name}"), cases.iter().map(Case::describe_variant));
            let (patterns, writes) = (cases.iter().map(Case::pattern), cases.iter().map(Case::write));
            let parts = quote!([#(__weir::Part::new(#names, #schemas).with_aliases(#aliases)),*]);
            Functions {
                describe: quote!(__types.named::<Self>(#name, |__types| __weir::Schema::new(#kind, #parts))),
                write: quote!(match *__this { #(#patterns => { #writes })* }),
                read: quote!(__weir::read_enum(__input)),
                verify: verify(&cases),
                helpers: cases
                    .iter()
                    .map(Case::fields_reader)
                    .chain([variants_reader(model, &names, &cases)])
                    .collect(),
            }
        }
    }
}

fn verify(cases: &[Case<'_>]) -> TokenStream {
    let arms = cases.iter().map(|case| {
        let (pattern, codecs, values) = (case.pattern(), case.record.saved.iter().map(codec), (0..).map(binding));
        quote!(#pattern => { #(#codecs::verify(#values)?;)* __weir::Ok(()) })
    });
    quote!(match *__this { #(#arms)* })
}

fn variants_reader(model: &Model<'_>, names: &[&String], cases: &[Case<'_>]) -> TokenStream {
    let arms = cases.iter().map(|case| {
        let (number, unit, newtype) = (case.number, case.construct([]), case.construct([quote!(__value)]));
        let read = match case.record.style {
            Style::Unit => quote!(__weir::VariantAccess::unit_variant(__access).map(|()| #unit)),
            Style::Newtype => {
                let Field { ty, .. } = &case.record.saved[0];
                let marker = marker(&case.record.saved[0]);
                quote!(__weir::read_newtype_variant::<#ty, #marker, _>(__access).map(|__value| #newtype))
            }
            Style::Tuple | Style::Named => quote!(__weir::read_fields_of_variant::<Self, #number, _>(__access)),
        };
        quote!(#number => #read,)
    });
    let header = header(model, quote!(__weir::Variants));
    quote! {
        #header {
            const NAMES: &'static [&'static str] = &[#(#names),*];

            #[inline]
            fn from_variant<'de, __A: __weir::VariantAccess<'de>>(
                __number: u32,
                __access: __A,
            ) -> __weir::Result<Self, __A::Error> {
                match __number {
                    #(#arms)*
                    _ => __weir::no_such_part(),
                }
            }
        }
    }
}

impl Case<'_> {
    /// Binds a reference to each saved field.
    fn pattern(&self) -> TokenStream {
        let (path, members) = (&self.path, self.record.saved.iter().map(|field| &field.member));
        let bindings = (0..).map(binding);
        quote!(#path { #(#members: ref #bindings,)* .. })
    }

    /// Makes it of the `values` of its saved fields.
    fn construct(&self, values: impl IntoIterator<Item = TokenStream>) -> TokenStream {
        let (path, members, values) = (&self.path, self.record.saved.iter().map(|it| &it.member), values.into_iter());
        let caches = self.record.caches.iter().map(|(member, make)| quote!(#member: #make()));
        quote!(#path { #(#members: #values,)* #(#caches,)* })
    }

    /// Names a field among all of a program's.
    fn id(&self, field: &Field) -> TokenStream {
        let own = format!("::{}::{}.{}", self.model.ident, self.number, field.name.read);
        quote!(::core::concat!(::core::module_path!(), #own))
    }

    fn note_caches(&self) -> Option<TokenStream> {
        (!self.record.caches.is_empty()).then(|| quote!(.with_cache()))
    }

    fn describe(&self, kind: &str) -> TokenStream {
        let parts = self.record.saved.iter().map(|field| {
            let (codec, aliases, id) = (codec(field), &field.aliases, self.id(field));
            let name = if self.record.style == Style::Newtype { "" } else { &field.name.read };
            let default = field.default.as_ref().map(|_| quote!(.with_default(#id)));
            quote!(__weir::Part::new(#name, #codec::describe(__types)).with_aliases(&[#(#aliases),*]) #default)
        });
        let caches = self.note_caches();
        quote!(__weir::Schema::new(#kind, [#(#parts),*]) #caches)
    }

    fn describe_variant(&self) -> TokenStream {
        match self.record.style {
            Style::Unit => self.describe("()"),
            Style::Newtype => {
                let codec = codec(&self.record.saved[0]);
                quote!(#codec::describe(__types))
            }
            Style::Tuple => self.describe("tuple"),
            Style::Named => self.describe("struct"),
        }
    }

    /// Writes the fields that [`Case::pattern`] has bound.
    fn write(&self) -> TokenStream {
        let (Record { style, saved, .. }, name, number) = (self.record, &self.model.name.written, self.number);
        let (whole, names) = match self.variant {
            Some(variant) => ("variant", quote!(__out, #name, #number, #variant)),
            None => ("struct", quote!(__out, #name)),
        };
        let mut values = saved.iter().enumerate().map(|(place, field)| {
            let (marker, value, ty) = (marker(field), binding(place), &field.ty);
            quote_spanned!(ty.span()=> &__weir::Written::<#ty, #marker>::by(#value))
        });
        let (begin, compound) = match (style, self.variant) {
            (Style::Unit, _) => (format_ident!("serialize_unit_{whole}"), None),
            (Style::Newtype, _) => (format_ident!("serialize_newtype_{whole}"), None),
            (Style::Tuple, None) => (format_ident!("serialize_tuple_struct"), Some(quote!(SerializeTupleStruct))),
            (Style::Tuple, Some(_)) => (format_ident!("serialize_tuple_variant"), Some(quote!(SerializeTupleVariant))),
            (Style::Named, None) => (format_ident!("serialize_struct"), Some(quote!(SerializeStruct))),
            (Style::Named, Some(_)) => {
                (format_ident!("serialize_struct_variant"), Some(quote!(SerializeStructVariant)))
            }
        };
        let Some(compound) = compound else {
            let value = values.next();
            return quote!(__weir::Serializer::#begin(#names, #value));
        };
        let fields = saved.iter().zip(values).map(|(field, value)| {
            let (name, id) = ((*style == Style::Named).then_some(&field.name.written).into_iter(), self.id(field));
            let write = quote!(__weir::#compound::serialize_field(&mut __fields, #(#name,)* #value)?;);
            if field.default.is_some() { quote!(if !__weir::is_absent(#id) { #write }) } else { write }
        });
        let (count, is_changed) = (saved.len(), (!saved.is_empty()).then(|| quote!(mut)));
        quote! {
            let #is_changed __fields = __weir::Serializer::#begin(#names, #count)?;
            #(#fields)*
            __weir::#compound::end(__fields)
        }
    }

    fn read_only_field(&self) -> TokenStream {
        let (codec, made) = (codec(&self.record.saved[0]), self.construct([quote!(__value)]));
        quote!(#codec::read(__input).map(|__value| #made))
    }

    /// The implementation of `Fields`, if it has several.
    fn fields_reader(&self) -> TokenStream {
        let Record { style: style @ (Style::Tuple | Style::Named), saved, .. } = self.record else { return quote!() };
        let made = self.construct(saved.iter().map(|field| {
            let (ty, marker, id, fields) = (&field.ty, marker(field), self.id(field), quote!(__fields));
            let read = quote_spanned!(ty.span()=> __weir::read_field::<#ty, #marker, _>(&mut #fields)?);
            field.default.iter().fold(read, |read, make| quote!(if __weir::is_absent(#id) { #make() } else { #read }))
        }));
        let (number, names, has_names) = (self.number, saved.iter().map(|it| &it.name.read), *style == Style::Named);
        let (header, is_changed) =
            (header(self.model, quote!(__weir::Fields<#number>)), saved.first().map(|_| quote!(mut)));
        quote! {
            #header {
                const NAMES: &'static [&'static str] = &[#(#names),*];
                const HAS_NAMES: bool = #has_names;

                #[inline]
                fn from_fields<'de, __A: __weir::SeqAccess<'de>>(#is_changed __fields: __A) -> __weir::Result<Self, __A::Error> {
                    __weir::Ok(#made)
                }
            }
        }
    }
}

/// An implementation of `Foreign` for each field that names functions of its own.
fn serde_functions(model: &Model<'_>) -> Vec<TokenStream> {
    let implement = |Field { ty, codec, .. }: &Field| {
        let Codec::With(functions, number) = codec else { return None };
        let (Both { written, read }, header) = (&**functions, header(model, quote!(__weir::Foreign<#ty, #number>)));
        Some(quote! {
            #header {
                fn write<__S: __weir::Serializer>(__value: &#ty, __out: __S) -> __weir::Result<__S::Ok, __S::Error> {
                    #written(__value, __out)
                }

                fn read<'de, __D: __weir::Deserializer<'de>>(__input: __D) -> __weir::Result<#ty, __D::Error> {
                    #read(__input)
                }
            }
        })
    };
    model.saved_fields().into_iter().filter_map(implement).collect()
}

fn binding(place: usize) -> Ident {
    format_ident!("__field{place}")
}

/// The type that implements `Codec` for a field.
fn marker(field: &Field) -> TokenStream {
    let span = field.ty.span();
    match &field.codec {
        Codec::Own => quote_spanned!(span=> __weir::Own),
        Codec::SavedAs(saved) => quote_spanned!(span=> __weir::SavedAs<#saved>),
        Codec::Serde => quote_spanned!(span=> __weir::Checked<__weir::Serde, 0>),
        Codec::With(_, number) => quote_spanned!(span=> __weir::Checked<Self, #number>),
    }
}

/// An error about a bound then points at the field's type.
fn codec(field: &Field) -> TokenStream {
    let (marker, ty) = (marker(field), &field.ty);
    quote_spanned!(ty.span()=> <#marker as __weir::Codec<#ty>>)
}

fn header(model: &Model<'_>, implemented: TokenStream) -> TokenStream {
    let (ident, generics) = (model.ident, bounded(model));
    let (declared, parameters, bounds) = generics.split_for_impl();
    quote!(#[automatically_derived] impl #declared #implemented for #ident #parameters #bounds)
}

/// Each parameter must be what the fields that have it need.
fn bounded(model: &Model<'_>) -> Generics {
    let mut generics = model.generics.clone();
    let bounds = &mut generics.make_where_clause().predicates;
    for parameter in model.generics.type_params().map(|parameter| &parameter.ident) {
        bounds.push(parse_quote!(#parameter: 'static));
        for Field { ty, codec, default, .. } in model.saved_fields() {
            let saved = if let Codec::SavedAs(saved) = codec { saved } else { ty };
            if !mentions(saved.to_token_stream(), parameter) || is_phantom(saved) {
                continue;
            }
            bounds.push(match codec {
                Codec::Own | Codec::SavedAs(_) => parse_quote!(#parameter: __weir::Data),
                Codec::Serde => parse_quote!(#ty: __weir::serde::Serialize + __weir::serde::de::DeserializeOwned),
                Codec::With(..) => {
                    parse_quote!(#parameter: __weir::serde::Serialize + __weir::serde::de::DeserializeOwned)
                }
            });
            if !matches!(codec, Codec::Own) {
                bounds.push(parse_quote!(#ty: ::core::cmp::PartialEq));
            }
            if let Codec::SavedAs(saved) = codec {
                bounds.push(parse_quote!(#ty: ::core::convert::From<#saved>));
                bounds.push(parse_quote!(#saved: for<'__a> ::core::convert::From<&'__a #ty>));
            }
            if *default == Some(syn::Expr::Path(crate::attributes::usual_default())) {
                bounds.push(parse_quote!(#ty: ::core::default::Default));
            }
        }
    }
    generics
}

fn mentions(tokens: TokenStream, parameter: &Ident) -> bool {
    tokens.into_iter().any(|token| match token {
        TokenTree::Ident(ident) => ident == *parameter,
        TokenTree::Group(group) => mentions(group.stream(), parameter),
        TokenTree::Punct(_) | TokenTree::Literal(_) => false,
    })
}

fn is_phantom(ty: &syn::Type) -> bool {
    matches!(ty, syn::Type::Path(path) if path.path.segments.last().is_some_and(|last| last.ident == "PhantomData"))
}
