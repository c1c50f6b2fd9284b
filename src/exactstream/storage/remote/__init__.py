"""Object stores and HTTP servers: their clients, credentials and response checks."""
