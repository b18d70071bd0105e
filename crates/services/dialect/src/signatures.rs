//! The table of everything that a query may call. What is not in it is refused.
//!
//! The tests draw their expressions from this table, so nothing can be admitted without being compared with PostgreSQL.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use datafusion::logical_expr::{Operator, WindowUDF};

use crate::aggregate::Choice;
use crate::error::Result;
use crate::kernel::{IntoKernel, Kernel, Output, variadic};
use crate::time::ZoneTest;
use crate::types::Type;

/// All admitted functions, operators, casts, aggregates and window functions.
#[derive(Default)]
pub struct Signatures {
    by_name: BTreeMap<&'static str, Vec<Signature>>,
}

/// One overload of a function or an operator, or one cast.
pub struct Signature {
    /// As in PostgreSQL's catalog, so `LIKE` is `~~`. A cast has its result's short name.
    pub name: &'static str,
    /// How it is written.
    pub form: Form,
    /// The types that its arguments are converted to.
    pub parameters: Vec<Type>,
    /// The type that it gives.
    pub result: Type,
    /// For some parameters, values that the tests should try, since random ones would only be errors.
    pub samples: Vec<(usize, &'static [&'static str])>,
    pub(crate) implementation: Implementation,
    /// Asked only of a kernel that takes or gives a `timestamptz`.
    pub(crate) ignores_zone: ZoneTest,
}

/// How a signature is written in SQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// `name(a, b)`
    Function,
    /// `name(a, b, …)`, with one or more further arguments of any type, which arrive in their text form.
    Variadic,
    /// `a name b`, or `name a`
    Operator,
    /// `a::name`
    Cast(Coercion),
    /// `name(a, b)` over a group, or with `OVER`
    Aggregate,
    /// `name(b) WITHIN GROUP (ORDER BY a)`
    OrderedSet,
    /// `name(a, b) OVER (…)`
    Window,
}

/// When a cast applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coercion {
    /// Wherever the other type is needed.
    Implicit,
    /// Only where it is written.
    Explicit,
}

pub(crate) enum Implementation {
    Kernel(Kernel),
    /// DataFusion compares the two sides' keys, so that scans and joins can make use of it.
    Comparison(Operator),
    Aggregate(Choice),
    Window(fn() -> Arc<WindowUDF>),
    /// PostgreSQL has this overload. Leaving it out would make its calls resolve to another.
    Refused,
}

impl Signatures {
    /// The table.
    pub fn admitted() -> &'static Signatures {
        static TABLE: LazyLock<Signatures> = LazyLock::new(|| {
            let mut table = Signatures::default();
            crate::plain::register(&mut table);
            crate::integer::register(&mut table);
            crate::numeric::register(&mut table);
            crate::float::register(&mut table);
            crate::order::register(&mut table);
            crate::aggregate::register(&mut table);
            crate::text::register(&mut table);
            crate::time::register(&mut table);
            crate::array::register(&mut table);
            crate::json::register(&mut table);
            table
        });
        &TABLE
    }

    /// Every admitted signature, in the order of their names.
    pub fn iter(&self) -> impl Iterator<Item = &Signature> {
        self.by_name.values().flatten().filter(|it| !matches!(it.implementation, Implementation::Refused))
    }

    pub(crate) fn named(&self, name: &str) -> impl Iterator<Item = &Signature> + use<'_> {
        self.by_name.get(name).into_iter().flatten()
    }

    pub(crate) fn function<A, R>(&mut self, name: &'static str, body: impl IntoKernel<A, R>) -> &mut Signature {
        self.add_kernel(name, Form::Function, body.into_kernel())
    }

    pub(crate) fn operator<A, R>(&mut self, name: &'static str, body: impl IntoKernel<A, R>) -> &mut Signature {
        self.add_kernel(name, Form::Operator, body.into_kernel())
    }

    /// The casts from and to `text` also read quoted constants and write results.
    pub(crate) fn cast<A, R>(&mut self, coercion: Coercion, body: impl IntoKernel<(A,), R>) -> &mut Signature {
        let parts = body.into_kernel();
        self.add_kernel(parts.1.short_name(), Form::Cast(coercion), parts)
    }

    /// A function of `leading` texts, and then of one or more values of any type. `body` gets them all as text.
    pub(crate) fn variadic<R: Output>(
        &mut self,
        name: &'static str,
        leading: usize,
        body: fn(&[Option<&str>]) -> Result<R>,
    ) -> &mut Signature {
        self.add_kernel(name, Form::Variadic, (vec![Type::Text; leading], R::TYPE, variadic(body)))
    }

    /// One that takes or gives arrays or JSON, for which `body` has their texts.
    pub(crate) fn on_text<A, R>(
        &mut self,
        name: &'static str,
        form: Form,
        parameters: &[Type],
        result: Type,
        body: impl IntoKernel<A, R>,
    ) -> &mut Signature {
        self.add_kernel(name, form, (parameters.into(), result, crate::held::on_text(body.into_kernel().2)))
    }

    /// Notes an overload that PostgreSQL has and Weir does not.
    pub(crate) fn refuse(&mut self, name: &'static str, form: Form, parameters: &[Type]) {
        self.add(name, form, parameters.to_vec(), Type::Text, Implementation::Refused);
    }

    fn add_kernel(&mut self, name: &'static str, form: Form, parts: (Vec<Type>, Type, Kernel)) -> &mut Signature {
        let (parameters, result, kernel) = parts;
        self.add(name, form, parameters, result, Implementation::Kernel(kernel))
    }

    pub(crate) fn add(
        &mut self,
        name: &'static str,
        form: Form,
        parameters: Vec<Type>,
        result: Type,
        implementation: Implementation,
    ) -> &mut Signature {
        let overloads = self.by_name.entry(name).or_default();
        let is_new = overloads.iter().all(|other| other.form != form || other.parameters != parameters);
        assert!(is_new, "{name}{parameters:?} is registered twice");
        overloads.push_mut(Signature {
            name,
            form,
            parameters,
            result,
            samples: Vec::new(),
            implementation,
            ignores_zone: |_| false,
        })
    }
}

impl Signature {
    /// Says that the session's time zone makes no difference to it.
    pub(crate) fn in_any_zone(&mut self) -> &mut Self {
        self.in_any_zone_if(|_| true)
    }

    pub(crate) fn in_any_zone_if(&mut self, test: ZoneTest) -> &mut Self {
        self.ignores_zone = test;
        self
    }

    /// Has the tests try `values`, each in its text form, for parameter number `parameter`, counted from 0.
    pub(crate) fn samples(&mut self, parameter: usize, values: &'static [&'static str]) -> &mut Self {
        self.samples.push((parameter, values));
        self
    }
}
