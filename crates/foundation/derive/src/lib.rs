//! The macro behind `#[derive(weir::Data)]`. The trait, and all that the generated code calls, are in `weir-state`.
//!
//! It reads a type's `attributes`, makes a `model` of what is saved, and writes the implementation.

mod attributes;
mod case;
mod generate;
mod model;
#[cfg(test)]
mod tests;

use proc_macro2::TokenStream;

/// Lets a job keep this type as state, and send it between workers. The trait `Data` describes the attributes.
#[proc_macro_derive(Data, attributes(weir, serde))]
pub fn derive_data(input: proc_macro::TokenStream) -> proc_macro::TokenStream {
    expand(input.into()).unwrap_or_else(syn::Error::into_compile_error).into()
}

fn expand(input: TokenStream) -> syn::Result<TokenStream> {
    let input = syn::parse2(input)?;
    Ok(generate::implementation(&model::Model::of(&input)?))
}
