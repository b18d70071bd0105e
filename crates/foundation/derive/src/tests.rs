//! What the derive refuses by itself. `weir-state` tests what it writes, and the refusals that rest on bounds.

use proc_macro2::TokenStream;
use quote::quote;

fn assert_refused(item: TokenStream, step: &str) {
    let refusal = crate::expand(item).expect_err("it is accepted").to_string();
    assert!(refusal.contains(step), "{refusal}");
}

#[test]
fn a_field_that_serde_skips_is_refused_wherever_it_lies() {
    let items = [
        quote!(
            struct InPadding {
                cents: u64,
                items: u32,
                #[serde(skip)]
                visits: u32,
            }
        ),
        quote!(
            #[serde(transparent)]
            struct Cached {
                all: Vec<i64>,
                #[serde(skip)]
                sum: i64,
            }
        ),
        quote!(
            struct Unnamed(u8, #[serde(default, skip)] bool);
        ),
        quote!(
            struct Unread {
                #[serde(skip_deserializing)]
                cents: u64,
            }
        ),
        quote!(
            enum InSmallVariant {
                Large([u64; 9]),
                Small {
                    #[serde(skip)]
                    flag: bool,
                },
            }
        ),
    ];
    items.into_iter().for_each(|item| assert_refused(item, "Add `#[weir(default)]` to save it"));
}

#[test]
fn each_other_refusal_names_its_step() {
    assert_refused(
        quote!(
            struct Borrowing<'a>(&'a str);
        ),
        "own the data",
    );
    assert_refused(quote!(union Bits { number: u32, float: f32 }), "use an enum");
    assert_refused(
        quote!(
            enum Price {
                #[serde(with = "rounded")]
                Euros(f64),
            }
        ),
        "`#[weir(opaque)]`",
    );
    assert_refused(
        quote!(
            struct Pair(u8, #[weir(default)] u8);
        ),
        "named fields",
    );
    assert_refused(
        quote!(
            #[weir(transparent)]
            struct Pair(u8, u8);
        ),
        "just one saved field",
    );
    assert_refused(
        quote!(
            #[weir(transparent)]
            enum One {
                Only(u8),
            }
        ),
        "just one saved field",
    );
    assert_refused(
        quote!(
            struct Both {
                #[weir(default, cache)]
                sum: u8,
            }
        ),
        "choose one",
    );
    assert_refused(
        quote!(
            struct Skipping {
                #[weir(skip)]
                sum: u8,
            }
        ),
        "a field takes `rename`, `default`, `cache`",
    );
    assert_refused(
        quote!(
            #[serde(rename_all = "Title Case")]
            struct Named {
                sum: u8,
            }
        ),
        "no such rule",
    );
}
