//! Pipelines, workers, barriers and the coordinator.
