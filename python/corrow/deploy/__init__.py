"""Making a cluster's configuration and keys."""
