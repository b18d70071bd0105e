//! The requests that show and change [settings](super::options).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::describe_configs_response::{DescribeConfigsResourceResult, DescribeConfigsResult};
use kafka_protocol::messages::incremental_alter_configs_request::AlterableConfig;
use kafka_protocol::messages::{
    AlterConfigsRequest, AlterConfigsResponse, DescribeConfigsRequest, DescribeConfigsResponse,
    IncrementalAlterConfigsRequest, IncrementalAlterConfigsResponse, alter_configs_response,
    incremental_alter_configs_response,
};
use weir_catalog::log::{ConfigureTopic, ReadLogPolicy, TopicChange, TopicConfig, TopicRefusal};
use weir_kafka::ErrorCode;

use super::options::{TopicOption, find, options};
use super::{Failure, Line, check_commands, text, told};
use super::{changes::submit, topics::refuse};
use crate::{broker::Broker, door::Guest};

// Kafka's numbers for kinds of resources, for where a value comes from, and for ways to change one.
const TOPIC: i8 = 2;
const BROKER: i8 = 4;
const SET_FOR_TOPIC: i8 = 1;
const DEFAULT: i8 = 5;
const SET: i8 = 0;
const DELETE: i8 = 1;
const APPEND: i8 = 2;
const SUBTRACT: i8 = 3;

/// About what the settings of one resource take in an answer.
const DESCRIPTION_BYTES: usize = 4 << 10;

type Changes = BTreeMap<String, Option<String>>;

/// With the defaults that the cluster has now.
pub(super) async fn current_options(broker: &Broker) -> Result<Vec<TopicOption>> {
    broker.refresh_layout().await?;
    let policy = broker.patiently(broker.meta.query(ReadLogPolicy)).await?;
    Ok(options(policy, broker.view.borrow().layout.limits))
}

pub(super) async fn describe(
    broker: &Broker,
    guest: &Guest,
    mut request: DescribeConfigsRequest,
) -> Result<DescribeConfigsResponse> {
    let options = current_options(broker).await?;
    // Repeats would let a small request ask for a huge response.
    let mut named = BTreeSet::new();
    request.resources.retain(|it| named.insert((it.resource_type, it.resource_name.clone())));
    guest.allowance.take_turn().await;
    guest.allowance.charge(DESCRIPTION_BYTES * request.resources.len());
    let results = request.resources.into_iter().map(|resource| {
        let outcome = describe_resource(broker, &options, &resource);
        let (code, message) = told(&outcome);
        let result = DescribeConfigsResult::default().with_error_code(code).with_error_message(message);
        (result.with_resource_type(resource.resource_type).with_resource_name(resource.resource_name))
            .with_configs(outcome.unwrap_or_default())
    });
    Ok(DescribeConfigsResponse::default().with_results(results.collect()))
}

fn describe_resource(
    broker: &Broker,
    options: &[TopicOption],
    DescribeConfigsResource { resource_type, resource_name, configuration_keys, .. }: &DescribeConfigsResource,
) -> Result<Vec<DescribeConfigsResourceResult>, Failure> {
    let is_broker = || broker.view.borrow().layout.brokers.iter().any(|it| it.id.0.to_string() == **resource_name);
    let own = match *resource_type {
        // An empty name asks what has been set for all brokers through this protocol.
        BROKER if !is_broker() => return Ok(Vec::new()),
        BROKER => None,
        _ => Some(config_of(broker, *resource_type, resource_name)?),
    };
    let value_of = |option: &TopicOption| own.as_ref().and_then(|own| own.0.get(option.name));
    let described = options.iter().filter(|option| option.has_default() || value_of(option).is_some()).map(|option| {
        let value = value_of(option);
        DescribeConfigsResourceResult::default()
            .with_name(if own.is_some() { option.name } else { option.broker_name }.into())
            .with_value(Some(text(value.unwrap_or(&option.default))))
            .with_config_source(if value.is_some() { SET_FOR_TOPIC } else { DEFAULT })
            .with_config_type(option.type_code())
            .with_read_only(own.is_none())
    });
    let asked = configuration_keys.as_deref().filter(|keys| !keys.is_empty());
    Ok(described.filter(|it| asked.is_none_or(|keys| keys.contains(&it.name))).collect())
}

fn config_of(broker: &Broker, kind: i8, name: &str) -> Result<TopicConfig, Failure> {
    if kind != TOPIC {
        let message = "only topics have settings of their own; `weir set` changes the cluster's";
        return Err(Failure::new(ErrorCode::InvalidRequest, message));
    }
    broker.view.borrow().layout.topics.get(name).map(|it| it.config.clone()).ok_or(refuse(TopicRefusal::Unknown))
}

/// What the request leaves out is deleted.
pub(super) async fn replace(
    broker: &Broker,
    guest: &Guest,
    line: Line,
    request: AlterConfigsRequest,
) -> Result<AlterConfigsResponse> {
    check_commands(request.resources.len())?;
    let (options, mut responses) = (current_options(broker).await?, Vec::new());
    let changes = request.resources.iter().map(|resource| {
        let changes = config_of(broker, resource.resource_type, &resource.resource_name).and_then(|_| {
            let mut new = checked(&options, resource.configs.iter().map(|it| (&*it.name, it.value.as_deref())))?;
            Ok(options.iter().map(|option| (option.name.into(), new.0.remove(option.name))).collect())
        });
        changes.map(|changes| configuring(broker, &resource.resource_name, changes, request.validate_only))
    });
    let outcomes = submit(broker, guest, line, changes.collect()).await?;
    for (resource, outcome) in request.resources.into_iter().zip(outcomes) {
        let (code, message) = told(&outcome);
        let response = alter_configs_response::AlterConfigsResourceResponse::default();
        let response = response.with_resource_type(resource.resource_type).with_resource_name(resource.resource_name);
        responses.push(response.with_error_code(code).with_error_message(message));
    }
    Ok(AlterConfigsResponse::default().with_responses(responses))
}

/// The settings that have these names and values.
pub(super) fn checked<'a>(
    options: &[TopicOption],
    values: impl Iterator<Item = (&'a str, Option<&'a str>)>,
) -> Result<TopicConfig, Failure> {
    let checked = values.map(|(name, value)| Ok((name.into(), find(options, name)?.check(value.unwrap_or_default())?)));
    checked.collect::<Result<_, _>>().map(TopicConfig)
}

pub(super) async fn change(
    broker: &Broker,
    guest: &Guest,
    line: Line,
    request: IncrementalAlterConfigsRequest,
) -> Result<IncrementalAlterConfigsResponse> {
    check_commands(request.resources.len())?;
    let (options, mut responses) = (current_options(broker).await?, Vec::new());
    let changes = request.resources.iter().map(|resource| {
        let changes = config_of(broker, resource.resource_type, &resource.resource_name)
            .and_then(|config| changes_to(config, &options, &resource.configs));
        changes.map(|changes| configuring(broker, &resource.resource_name, changes, request.validate_only))
    });
    let outcomes = submit(broker, guest, line, changes.collect()).await?;
    for (resource, outcome) in request.resources.into_iter().zip(outcomes) {
        let (code, message) = told(&outcome);
        let response = incremental_alter_configs_response::AlterConfigsResourceResponse::default();
        let response = response.with_resource_type(resource.resource_type).with_resource_name(resource.resource_name);
        responses.push(response.with_error_code(code).with_error_message(message));
    }
    Ok(IncrementalAlterConfigsResponse::default().with_responses(responses))
}

fn changes_to(mut config: TopicConfig, options: &[TopicOption], asked: &[AlterableConfig]) -> Result<Changes, Failure> {
    let mut changes = Changes::new();
    for AlterableConfig { name, config_operation, value, .. } in asked {
        let (option, value) = match find(options, name) {
            // MirrorMaker deletes every setting that its source knows of and has not set.
            Err(_) if *config_operation == DELETE => continue,
            found => (found?, value.as_deref().unwrap_or_default()),
        };
        let before = config.0.remove(option.name).unwrap_or_else(|| option.default.clone());
        let stays = |item: &&str| !value.split(',').any(|other| other.trim() == *item);
        let after = match *config_operation {
            SET => Some(option.check(value)?),
            DELETE => None,
            APPEND => Some(option.check(&format!("{before},{value}"))?),
            SUBTRACT => Some(option.check(&Vec::from_iter(before.split(',').filter(stays)).join(","))?),
            _ => return Err(ErrorCode::InvalidRequest.into()),
        };
        config.0.extend(after.clone().map(|after| (option.name.into(), after)));
        changes.insert(option.name.into(), after);
    }
    Ok(changes)
}

/// A setting that is deleted returns to what the job has set. Tools delete all that they were not told of.
fn configuring(broker: &Broker, name: &str, mut changes: Changes, is_trial: bool) -> TopicChange {
    let layout = &broker.view.borrow().layout;
    if let Some(topic) = layout.topics.get(name) {
        layout.rules.keep_defaults(name, &topic.config, &mut changes);
    }
    TopicChange::Configure(ConfigureTopic { name: name.into(), changes, is_trial })
}
