/** Logical properties of plans: free columns, keys, nullability and possible runtime errors. */
package dev.convoy.plan.property;
