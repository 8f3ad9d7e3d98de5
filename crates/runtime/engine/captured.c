/* What a value holds that none of its properties shows: a closure's variables, a bound function's parts, a proxy's, and
   private fields. An index's definition covers these. */
JSValue hence_captured(JSContext *ctx, JSValueConst value) {
    JSValue list = JS_NewArray(ctx);
    if (JS_IsException(list) || !JS_IsObject(value))
        return list;
    JSObject *object = JS_VALUE_GET_OBJ(value);
    uint32_t count = 0;
    bool has_failed = false;
#define LIST(held) \
    (has_failed |= !JS_IsUninitialized(held) && JS_SetPropertyUint32(ctx, list, count++, js_dup(held)) < 0)
    if (js_class_has_bytecode(object->class_id) && object->u.func.var_refs) {
        for (int index = 0; index < object->u.func.function_bytecode->closure_var_count; index++) {
            if (object->u.func.var_refs[index])
                LIST(*object->u.func.var_refs[index]->pvalue);
        }
    } else if (object->class_id == JS_CLASS_BOUND_FUNCTION) {
        JSBoundFunction *bound = object->u.bound_function;
        LIST(bound->func_obj);
        LIST(bound->this_val);
        for (int index = 0; index < bound->argc; index++)
            LIST(bound->argv[index]);
    } else if (object->class_id == JS_CLASS_PROXY) {
        LIST(object->u.proxy_data->target);
        LIST(object->u.proxy_data->handler);
    }
    for (int index = 0; index < object->shape->prop_count; index++) {
        JSShapeProperty *property = &get_shape_prop(object->shape)[index];
        bool is_data = property->atom != JS_ATOM_NULL && !(property->flags & JS_PROP_TMASK);
        if (is_data && JS_AtomGetKind(ctx, property->atom) == JS_ATOM_KIND_PRIVATE)
            LIST(object->prop[index].u.value);
    }
#undef LIST
    if (!has_failed)
        return list;
    JS_FreeValue(ctx, list);
    return JS_EXCEPTION;
}
