//! Chooses among overloads, by the steps of "Type Conversion" in PostgreSQL's manual.

use std::iter::zip;

use crate::error::{Result, SqlState, unsupported};
use crate::signatures::{Form, Implementation, Signature, Signatures};
use crate::typed::Typed;
use crate::types::{Category, Type};

impl Signatures {
    /// The overload of `name` for `arguments`, and the arguments as it takes them.
    pub(crate) fn resolve(&self, name: &str, form: Form, arguments: Vec<Typed>) -> Result<(&Signature, Vec<Typed>)> {
        let given: Vec<_> = arguments.iter().map(Typed::kind).collect();
        let call = || {
            let types = given.iter().map(|kind| kind.map_or("unknown".into(), |kind| kind.to_string()));
            let what = if form == Form::Operator { "operator" } else { "function" };
            format!("{what} {name:.100}({})", types.take(10).collect::<Vec<_>>().join(", "))
        };
        let signature = match self.candidates(name, form, &given)[..] {
            [signature] if matches!(signature.implementation, Implementation::Refused) => {
                return Err(unsupported(call()));
            }
            [signature] => signature,
            [] => {
                return Err(SqlState::UNKNOWN_FUNCTION.error(format!("{} does not exist, or is not supported", call())));
            }
            _ => return Err(SqlState::AMBIGUOUS_FUNCTION.error(format!("{} is not unique; add a cast", call()))),
        };
        let arguments =
            arguments.into_iter().enumerate().map(|(index, argument)| match signature.parameters.get(index) {
                Some(parameter) => argument.coerce(*parameter),
                None => argument.output_text(),
            });
        Ok((signature, arguments.collect::<Result<_>>()?))
    }

    fn candidates(&self, name: &str, form: Form, given: &[Option<Type>]) -> Vec<&Signature> {
        let takes = |signature: &&Signature| {
            let count_fits = match signature.form {
                Form::Variadic => form == Form::Function && given.len() > signature.parameters.len(),
                _ => form == signature.form && given.len() == signature.parameters.len(),
            };
            count_fits
                && zip(given, &signature.parameters)
                    .all(|(from, to)| from.is_none_or(|from| self.is_implicit(from, *to)))
        };
        let mut candidates: Vec<_> = self.named(name).filter(takes).collect();
        if let (Form::Operator, [Some(known), None] | [None, Some(known)]) = (form, given)
            && let Some(alike) = candidates.iter().find(|signature| signature.parameters == [*known; 2])
        {
            return vec![alike];
        }
        keep_best(&mut candidates, given, |from, to| from == Some(to));
        keep_best(&mut candidates, given, |from, to| {
            from.is_some_and(|from| from == to || to.is_preferred() && to.category() == from.category())
        });
        if candidates.len() > 1 {
            keep_likeliest_for_unknowns(&mut candidates, given);
        }
        let mut known = given.iter().flatten();
        if let Some(first) = known.next().filter(|first| candidates.len() > 1 && known.all(|other| other == *first)) {
            let fits = |it: &&Signature| it.parameters.iter().all(|to| self.is_implicit(*first, *to));
            if candidates.iter().copied().filter(fits).count() == 1 {
                candidates.retain(fits);
            }
        }
        candidates
    }
}

/// Keeps the candidates for which `counts` holds at the most positions.
fn keep_best(candidates: &mut Vec<&Signature>, given: &[Option<Type>], counts: impl Fn(Option<Type>, Type) -> bool) {
    let score = |it: &Signature| zip(given, &it.parameters).filter(|(from, to)| counts(**from, **to)).count();
    let best = candidates.iter().map(|signature| score(signature)).max();
    candidates.retain(|signature| Some(score(signature)) == best);
}

/// An unknown is text if it can be. Else all candidates must agree on its category, whose preferred type wins.
fn keep_likeliest_for_unknowns(candidates: &mut Vec<&Signature>, given: &[Option<Type>]) {
    let mut kept = candidates.clone();
    for position in (0..given.len()).filter(|position| given[*position].is_none()) {
        let parameter = |signature: &Signature| signature.parameters.get(position).copied().unwrap_or(Type::Text);
        let types: Vec<Type> = candidates.iter().map(|signature| parameter(signature)).collect();
        let category = match types[0].category() {
            _ if types.contains(&Type::Text) => Category::Text,
            first if types.iter().all(|kind| kind.category() == first) => first,
            _ => return,
        };
        let preferred = types.into_iter().find(|kind| kind.category() == category && kind.is_preferred());
        kept.retain(|it| preferred.map_or(parameter(it).category() == category, |kind| parameter(it) == kind));
    }
    if !kept.is_empty() {
        *candidates = kept;
    }
}

/// The type of a `CASE`, a `UNION` and the like.
pub(crate) fn common_type(types: impl Iterator<Item = Option<Type>>) -> Result<Type> {
    let (table, mut known) = (Signatures::admitted(), types.flatten());
    let first = known.next().unwrap_or(Type::Text);
    known.try_fold(first, |chosen, next| match (table.is_implicit(chosen, next), table.is_implicit(next, chosen)) {
        (true, _) if chosen.category() == next.category() => Ok(next),
        (_, true) if chosen.category() == next.category() => Ok(chosen),
        _ => Err(SqlState::TYPE_MISMATCH.error(format!("types {chosen} and {next} cannot be matched"))),
    })
}
